# A note that was kept for its order's sake turned the register back

Status: fixed
Found by: a tester of the last fixes

**How it showed.** A move kept a note behind an unrelated unanswered order. The volume moved back, and the note was then replayed.

**Cause.** The fix of G34 kept a note behind any earlier one, and notes are in order only within one cell.

**Fix.** A note is kept only behind an order of the same sort for one of the same volumes, whose replay would do that harm anyway.

**Test.** `no_note_is_kept_behind_one_that_could_not_undo_its_order` in `crates/cli/tests/cluster/middleman/verdicts.rs`.

**Cost.** None.
