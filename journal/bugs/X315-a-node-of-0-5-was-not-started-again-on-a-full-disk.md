# A node of 0.5 was not started again once its disk had room

Status: fixed
Found by: the tester of the fix of X232, which caused it

**How it showed.** Under the new supervisor, an image of 0.5 exited on a full disk, and so did `tallyguard node`.

**Cause.** The wait had been left to the node.

**Fix.** If a first launch fails on a full disk, the command waits for room and launches again. Founders take the same way.

**Test.** `a_node_that_exits_on_a_full_disk_is_launched_again_once_there_is_room`, in `crates/cli/tests/cluster/node/disks.rs`, plays that with a founder.

**Cost.** None.

**What its tester tried.** The seat came back once there was room.
