# A reader that opens a file for writing ends an owner whose child writes

Status: fixed

Found by: the second tester of the fixes to damage. Release 0.5 does not have it.

**How it shows.** Between a child's write and the sync, a scanner opens the file with `O_RDWR`, and only reads. The sync fails with `io`. Nothing is lost.

**Cause.** The kernel's reports are the same as for [damage through a redirection](X441-damage-through-a-redirection.md).

**Test.** `known_issue_a_child_may_write_beside_a_reader_that_opens_for_writing` in `crates/sdk/tests/damage/main.rs`.

**What failed.** Going on after those reports, which was X441, and lost the volume.

**Since release 0.7.** With [the writer that hashes](../bare-writer.md), only bytes count, and no child writes. The test is `a_backup_a_new_date_or_a_write_of_the_same_bytes_stops_nothing` in `crates/sdk/tests/intruders.rs`.
