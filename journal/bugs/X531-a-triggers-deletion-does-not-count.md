# In a disk's last MiB, a row that a trigger deletes does not count

Status: open

Found by: the tester of the mends to SQL.

**How it showed.** A view's `DELETE` beside an `UPDATE` is refused. Release 0.5 keeps no such room, and acks it.

**Cause.** The rule for deletions counts only the rows that a statement itself deletes.

**Fix.** None yet.

**Test.** None in the project. The finder's script shows it.
