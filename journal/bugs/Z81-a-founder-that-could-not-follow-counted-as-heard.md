# A founder that could not follow its path counted as heard

Status: fixed

Found by: a second reading of the fix of [Z4](Z4-a-recovery-node-never-read-a-late-disk.md), on real processes.

**How it showed.** The true disk was mounted under an open successor, and the node could not lock it. `recover` asked the holders to confirm a successor that lacked that disk's writes.

**Cause.** A founder looks for logs only in the directory that it has moved to. The tools took a launch that still ran as proof that its disk had no new log.

**Fix.** A launch that reports its disk as `lost` is waited for, as one that has stopped is.

**Tests.** `so_it_does_for_a_founder_that_cannot_follow_its_path_to_the_true_disk`.
