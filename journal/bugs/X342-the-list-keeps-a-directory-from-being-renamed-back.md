# The list of left disks keeps the old directory from being renamed back

Status: fixed
Found by: the tester of the fix of X310, which caused it

**How it shows.** `mv -T old data` fails with "Directory not empty".

**Cause.** The supervisor has written `left-directories` in the empty one.

**Fix.** While the directory is empty, [the list](../left-directories.md) is an extended attribute of it.

**Test.** `a_waiting_launch_does_not_take_a_new_and_empty_disk_for_the_parked_members`, in `crates/cli/tests/cluster/parking/disks.rs`, again renames the old directory straight back.

**Cost.** None. A file system with no such attributes gets the file at once, since forgetting the list could lose writes.

**What its tester tried.** The data directory was pointed at a copy and back, with the copy then read-only. The node acked nothing until it was restarted without the copy, and lost nothing. An empty directory, a kill, a copy and an abort also held. A full new disk loses the list (X460). The rename itself was not tried again.

**Since 0.7.** The lists of left directories are gone, and so are the tests named above. [A parked member resumes only in its own directory](../one-home.md), which `crates/cli/tests/cluster/parking/copies.rs` tests.
