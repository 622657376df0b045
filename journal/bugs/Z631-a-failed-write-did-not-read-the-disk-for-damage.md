# After a failed write, nothing read the disk for damage

Status: fixed
Found by: the second tester of the fixes of the stores and of healing

**How it showed.** A device damaged a log by itself, and failed new writes for four seconds. `kv` exited with `io`, and after a remount the volume was `corrupt`. Release 0.7 has it too.

**Cause.** The fix of Z584 looked only at the files' times and last bytes, which a device's own damage does not move.

**Fix.** A failed append now runs the whole check of a close, from the disk.

**Test.** `an_append_that_fails_reads_the_disk_for_damage`

**Cost.** The error comes only after one read of the logs and checkpoints. If the file system takes no more syncs at all, nothing is read, and the program ends as before.

**What its tester tried.** Its script passes. With failing writes and no damage (idle, after a relaunch, under load, and with the file system shut down) the owner ends with `io` at once, as 0.7 does when idle, and every acked key reads back; if reads fail too, it reports damage and keeps running until the disk is back, and loses nothing (Z660).
