# A copy at a running node's data path is an old disk

Status: fixed

Found by: a second reader of [one home for each member](../one-home.md)

**How it showed.** With one voter of three lost, another's files were copied to a new disk. A key was deleted, and the link was then pointed at that disk, which was full. The power failed. A plain recovery from that disk and the lost voter's lost the deletion. A paused supervisor gave the same, with the deletion acked after the link had changed.

**Cause.** The copy is a whole log that looks sound, and it stays until the node has written its own checkpoint there.

**Fix.** A recovery takes a log for whole only in its member's home, and a node makes a new directory its home only once its own checkpoint has replaced the copy.
[The options](../one-home.md#a-recovery-reads-the-home-too) are with the design.

**Tests.** `a_recovery_does_not_take_the_copy_that_a_running_node_was_given_for_its_log` and the four after it, in `crates/cli/tests/cluster/parking/unfinished_changes.rs`.
The model catches the planted bugs `RecoveryTakesAnyCopy` and `ClaimsBeforeItsCheckpoint`.

**What remains.** A clone of a whole file system has the original's numbers, and a log of release 0.6 has none ([Z67](Z67-a-copy-of-a-log-of-0.6-resumes.md)). Either is an old disk.
