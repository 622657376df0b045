# A node acked on a disk that its data path had left

Status: fixed
Found by: a check of release 0.6's promises

**How it showed.** A waiting node's path was pointed at a copy on a full disk. It resumed on the old disk and acked there. A recovery read the copy, and lost the write with no alarm.

**Cause.** The supervisor told the node of a change only once it had followed it, and it dropped every error on the way. The node likewise went on acking while it could not lock a new directory.

**Fix.** [The node hears of the change first](../one-home.md), and counts no sync until it has followed.

**Test.** `nor_does_a_waiting_launch_that_cannot_follow_resume_and_ack_where_it_is` and the three before it, in `crates/cli/tests/cluster/parking/data_paths.rs`.
