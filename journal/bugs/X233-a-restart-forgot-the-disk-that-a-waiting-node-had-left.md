# A restart forgot the disk that a waiting node had left

Status: fixed
Found by: a tester of parking

**How it showed.** A waiting node was given a copy of its disk, and restarted. It resumed, and acked beside its old log. A recovery from the old disk lost that write.

**Cause.** The fix of X152 kept the directories in the launch's memory.

**Fix.** Until a node has joined, the supervisor lists their paths in the data directory. It hands each later launch those that still open, before the link to the keeper.

**Test.** `so_does_a_later_launch_on_that_copy`, in `crates/cli/tests/cluster/parking/disks.rs`.

**Cost.** One more instruction and one more file. An old disk that is read-only must now be unmounted before the member acks.

**Still so.** No later launch can reach a disk that has been unmounted, or covered by another mount. It is then a clone, which only [marks](../marks.md) expose.

**Not built.** Deleting the old log as soon as the copy is checked. A waiting node has no memory to write out again, so an operator who then dropped the copy would lose the member.

**What its tester tried.** 13 rounds of copies, stops, kills and crashes under writes left no old checkpoint. It found X310 and X313.

**Since 0.7.** The lists of left directories are gone, and so are the tests named above. [A parked member resumes only in its own directory](../one-home.md), which `crates/cli/tests/cluster/parking/copies.rs` tests.
