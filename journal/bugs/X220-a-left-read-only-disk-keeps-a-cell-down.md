# A parked cell stays down if the disk that a waiting node has left is read-only

Status: fixed

Found by: the last tester of the fixes. The fix of X152 caused it.

**How it showed.** One seat of three was lost, and two parked. One got a copy of its read-only disk while it waited. It resumed, and acked
nothing. Restarting it then closed the cell.

**Cause.** As in J64, a node acks nothing until its old log is deleted. Release 0.5 served only through X152, which lost writes.

**Fix.** A launch that found its member's log on its present disk may park, even while it has yet to delete the copies on the disks that it left. So once the old disk is unmounted, a restart resumes it again,
and `status` says that. While that disk is in reach, each launch is told of it (X233). A launch that carried the log to another disk itself still does not park (W50).

**Test.** `one_that_cannot_delete_that_log_acks_nothing_until_it_is_restarted_without_that_disk`, in `crates/cli/tests/cluster/parking/disks.rs`.

**Cost.** None.

**Not built.** Trying each old disk before taking the baton. The disk can fail just after that.

**Why it does not serve by itself.** The old disk and the lost seat's disk are a majority of logs, and neither can ever show that the member went on. A recovery from those two would lose
acked writes in silence. Only the operator can know that the old disk will not come back. `known_issue_a_waiting_launch_serves_on_a_copy_though_the_old_disk_stays_read_only`, in the same file, is expected to fail.
The tester's script never unmounts the old disk, so it still fails. In a copy that unmounts it before the restart, the cell then serves.

**What its tester tried.** Beside a dead old disk the node acked nothing. After an unmount and a restart, the cell served.

**Since 0.7.** The lists of left directories are gone, and so are the tests named above. [A parked member resumes only in its own directory](../one-home.md), which `crates/cli/tests/cluster/parking/copies.rs` tests.
