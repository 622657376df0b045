# After a healing, a plain backup was refused as `forked`

Status: fixed
Found by: a tester of the recovery fixes

**How it showed.** A volume idled, was backed up, and then healed its damaged files. The backup was refused as `forked`, which is the sign of a clone. It should have been `stale`.

**Cause.** [The fix of Z419](Z419-the-last-ack-had-no-proof.md) brought it, and release 0.7 is right. A proof takes a counter that no advance names, and the healing took that counter again. The loader saw a disk that reached the head's counter with another digest.
A checkpoint that skips the log, and the write after a proof that found no room, can take a proof's counter too.

**Fix.** When the loader names a refusal, it does not count the proofs at the end of the disk. That covers all three, and leaves the write path alone. Taking each counter above the proof would have needed a change in each of them.

**Test.** `a_backup_that_ends_in_a_proof_is_stale_after_a_healing_and_not_forked`

**Cost.** None. The same disks boot, and the same are refused.

**What its tester tried.** The first script passes, and the old copy is called `stale`. I read the change and ran no other route.
