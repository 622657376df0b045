# The advice was to unmount a disk that the node still holds

Status: fixed
Found by: the tester of the fix of X313

**How it shows.** `umount` says that the target is busy.

**Cause.** The node keeps the left directory open, to try the deletion again.

**Fix.** The supervisor [lends the directory](../left-directories.md) for each attempt, and nobody holds it in between. The unmount alone opens nothing, since it may be for a repair.
The node goes on once it has deleted the log, or is restarted without that disk.

**Test.** `one_that_cannot_delete_that_log_acks_nothing_until_it_is_restarted_without_that_disk`, in `crates/cli/tests/cluster/parking/disks.rs`.

**Cost.** An unmount in the moment of an attempt still finds the disk busy.

**What failed.** The first fix only changed the advice.

**What its tester tried.** A left ext4 disk that had turned read-only could be unmounted beside the running node. The node acked nothing meanwhile, and deleted its log once the disk was back. A paused supervisor only delayed it. Going by the path caused X465 and X466.

**Since 0.7.** The lists of left directories are gone, and so are the tests named above. [A parked member resumes only in its own directory](../one-home.md), which `crates/cli/tests/cluster/parking/copies.rs` tests.
