# An empty disk got no list of the disks that were left

Status: fixed
Found by: the tester of the fix of X233

**How it showed.** A waiting node was given an empty disk and restarted, and the old files were then copied in. It acked beside its old log, and a recovery from that lost the write.

**Cause.** The list was written only in a directory that had a checkpoint, on the wrong guess that nothing could resume in any other.

**Fix.** It is written in every directory that the node is given.

**Test.** `so_does_a_later_launch_on_that_copy`, in `crates/cli/tests/cluster/parking/disks.rs`, now also restarts the node before the copy.

**Cost.** The new directory is no longer empty, so the old one cannot be renamed over it. Its tester found that (X342).

**Still so.** A disk that is changed while no node runs is on no list, as in X152. The manual now asks to empty the old disk after any copy. The keeper's supervisor lives as long as the baton, and could keep the list
for that case too. That was not tried.

**Since 0.7.** The lists of left directories are gone, and so are the tests named above. [A parked member resumes only in its own directory](../one-home.md), which `crates/cli/tests/cluster/parking/copies.rs` tests.
