# Stops during a resume filled the disk, so the node never started

Status: fixed
Found by: the tester of the nodes' life cycle

**How it showed.** After 61 restarts, each just after the first checkpoint was written, 190 files filled a disk of the stated size. The node then waited for room for ever.

**Cause.** Earlier files were deleted only after a checkpoint had been finished, and a full disk refused the only launch that could finish one.

**Fix.** A launch that has the baton first deletes its member's files of every other hop than the noted log's, checkpoints first. No vote rests on those. A full disk with two or more `.starting` files no longer holds up a launch.

**Test.** `a_member_resumes_on_a_disk_that_its_unfinished_resumes_have_filled`, in `crates/cli/tests/cluster/parking/disks.rs`.

**Cost.** One listing of the directory, and two syncs if there is anything to delete.

**Not built.** Deleting in the supervisor. Without the baton, it cannot know that a later hop acked nothing.
