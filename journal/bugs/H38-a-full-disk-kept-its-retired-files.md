# A full disk kept its retired files

Status: partly fixed (on a full disk, a retired file can still end a successor)

Found by: a tester of the fixes to the SDK. It came from the lists of F07, and was never released.

**How it showed.** A program retired a segment to make room. It stayed, and the next one failed with `ENOSPC`.

**Cause.** No file was removed until it was in a list, which needed a block.

**Fix.** That rule is gone. A list is written if it can be.

**Test.** `a_retired_file_goes_even_if_its_list_cannot_be_written` in `crates/sdk/tests/bare/writes.rs`, in place of the test of that rule.

**Cost.** If the disk was full at that advance, a successor that opens the retired file just before its removal ends with `io`, and boots again with nothing lost.
`known_issue_the_removal_of_a_file_that_could_not_be_listed_stops_a_successor` shows it. No record of the retirement can be made with no room.
