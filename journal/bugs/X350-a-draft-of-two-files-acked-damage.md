# A draft of two files again acked bytes that another process had damaged

Status: fixed

Found by: a tester of the last fixes. The fix of X330 caused it.

**How it showed.** The state was acked, and the next boot was `corrupt`.

**Cause.** The second file's creation read the report of the open, so the write came in a report of its own.

**Fix.** Making a file reads no reports.

**Test.** `nor_are_they_if_the_draft_began_a_second_file_between_the_intruders_open_and_its_write` in `crates/sdk/tests/damage/main.rs`.

**Cost.** None.

**What its tester tried.** The first script, which passes while fanotify has a group free.

**Since release 0.7.** The fix above is gone, and [the writer that hashes](../bare-writer.md) takes its place. The tests are in `crates/sdk/tests/intruders.rs`.
