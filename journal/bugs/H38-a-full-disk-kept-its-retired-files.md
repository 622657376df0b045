# A full disk kept its retired files

Status: fixed

Found by: a tester of the fixes to the SDK. It came from the lists of F07, and was never released.

**How it showed.** A program retired a segment to make room. It stayed, and the next one failed with `ENOSPC`.

**Cause.** No file was removed until it was in a list, which needed a block.

**Fix.** That rule is gone. A list is written if it can be.

**Test.** `a_retired_file_goes_even_if_its_list_cannot_be_written` in `crates/sdk/tests/bare/writes.rs`, in place of the test of that rule.

**What that left.** If the disk was full at that advance, a successor that opened the retired file just before its removal ended with `io`. Each file of such a list now gets
[a notice](../notices.md), which takes no room. `the_removal_of_a_file_that_could_not_be_listed_stops_no_successor` shows it.

**Cost.** One more `fcntl` call for each file that is opened. Only the first 256 files of a list get notices.

**What its tester tried.** On a really full disk the successor went on, where that of 0.5 did not.
