# An empty `.home` file made a member's own directory a copy

Status: fixed, and never released
Found by: a second reader of [one home for each member](../one-home.md)

**How it showed.** On a full disk the file was made, and its line was not written. A member of 0.6 whose first resume met that, and which parked again, would have needed an adoption.

**Cause.** A missing file passes for a log of 0.6, and an empty one does not.

**Fix.** A failed write removes the file. A stop that falls between the two system calls still leaves it empty.

**Test.** `a_home_file_that_found_no_room_does_not_make_the_directory_a_copy`, in `crates/cli/tests/cluster/parking/copies.rs`.
