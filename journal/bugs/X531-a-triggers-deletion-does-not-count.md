# In a disk's last MiB, a row that a trigger deletes does not count

Status: fixed

Found by: the tester of the mends to SQL.

**How it showed.** A view's `DELETE` beside an `UPDATE` is refused. Release 0.5 keeps no such room, and acks it.

**Cause.** The rule for deletions counts only the rows that a statement itself deletes.

**Fix.** SQLite counts the rows where it deletes them, so the statement's text no longer matters. What a virtual table deletes from its own tables is left out.

**Rejected.** `total_changes`, which also counts a trigger that only marks its row.

**Test.** `a_row_that_a_trigger_deletes_gets_that_room` and `a_row_that_a_trigger_only_marks_does_not`, in `crates/cli/tests/cluster/full_disks.rs`.

**Cost.** Three more changes to SQLite's source.
