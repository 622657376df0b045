# Damage to unsynced bytes through a mapping, or by `truncate(2)`, is acked

Status: fixed

Found by: the second tester of the fixes to damage. It is a rest of X303, and release 0.5 has it.

**How it shows.** Another process changes a bare program's file in one of those ways, between a write and its sync. The state is acked, and the next boot is `corrupt`.

**Cause.** The kernel reports the mapping as an open and a close, like a plain `touch`. It reports `truncate(2)` as a write with no open, like a child's.

**Test.** `known_issue_an_intruders_bytes_are_refused_if_they_came_through_a_mapping` in `crates/sdk/tests/damage/main.rs`.

**Rejected, and not built.** Failing the sync on either report. A plain `touch` would then end a busy owner, and no child could write, though both worked in 0.5.

**Since release 0.7.** With [the writer that hashes](../bare-writer.md), `sync` compares the file with what it was given, whatever the route. `nor_if_that_came_through_a_mapping` and `nor_if_they_were_cut_off_by_name` in `crates/sdk/tests/intruders.rs` replace the test above.
