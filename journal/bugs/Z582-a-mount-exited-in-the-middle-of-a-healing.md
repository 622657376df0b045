# A mount exited in the middle of a healing

Status: fixed
Found by: the tester of the fixes of syncs and healing

**How it showed.** A mounted program's log was damaged, and its disk failed writes for six seconds. The launch said to keep it running, and then exited. The next boot was `corrupt`. Release 0.7 loses the volume too.

**Cause.** The fix of Z43 had the samples close their volume after an error. The mount left without a close.

**Fix.** The mount closes its volume before it exits with an error.

**Test.** `a_launch_that_fails_heals_its_volume_before_it_exits`

**Cost.** On a disk that never works again, such a launch never exits.

**What its tester tried.** Its script passes. A mounted program still exits at once when it is fenced, its directory moves, ext4 aborts or XFS shuts down; after a forced shutdown of ext4 it waits to heal, with no error line, until it is fenced or `--stop-timeout` follows a SIGTERM.

**What its tester tried.** Its script still passes after the fix of Z631.
