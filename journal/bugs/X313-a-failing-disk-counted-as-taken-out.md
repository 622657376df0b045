# A left disk that gave errors counted as taken out

Status: fixed
Found by: the tester of the fix of X233

**How it showed.** The old disk's file system shut down, and the waiting node was restarted. It acked beside its old log, and a recovery from that lost the write.

**Cause.** The supervisor passed over every path that did not open.

**Fix.** It passes over only those that lead nowhere. Any other error refuses the launch, and names the path.

**Test.** `no_launch_acks_while_that_disk_gives_errors`, in `crates/cli/tests/cluster/parking/disks.rs`.

**Cost.** Such a seat cannot join anew either, until that disk is mended or unmounted.

**What its tester tried.** Beside an XFS or ext4 that had shut down, nothing was acked after a restart. With the XFS unmounted the cell resumed. It found X343 and X344.

**Later.** The launch is no longer refused, since one that joins anew needs no old disk. One that resumes reports `old_log`.

**Since 0.7.** The lists of left directories are gone, and so are the tests named above. [A parked member resumes only in its own directory](../one-home.md), which `crates/cli/tests/cluster/parking/copies.rs` tests.
