# A write that was refused at its first row had no cause

Status: fixed

Found by: a tester of the clients

**How it showed.** On a nearly full volume, a write with `RETURNING` in a transaction failed as "database or disk is full", with no cause. That passes for
SQLite's own error, which undoes one statement, but the whole transaction was gone. It is in no release.

**Cause.** The guard empties the cache at the first row, and threw away the cause of a failure there. The next step met the pager's error.

**Fix.** That failure refuses the row.

**Test.** `test_a_write_that_is_refused_at_its_first_row_says_so`, in `bindings/tests/sqlite/test_failures.py`.

**Cost.** None.
