# A file in doubt that had a hole could not be repaired on a disk with little room

Status: fixed

Found by: the second tester of the fixes to boots and services. It is what X25's fix had left.

**How it showed.** Every write failed with 24 to 31 MiB free.

**Cause.** The copy that had not fitted was still open, and the repair wrote out the holes.

**Fix.** The copy is closed first, and holes are skipped.

**Test.** `a_file_in_doubt_needs_no_room_for_its_holes` in `crates/cli/tests/cluster/disks.rs`.

**Cost.** None.

**What its tester tried.** Its script, which passes.
