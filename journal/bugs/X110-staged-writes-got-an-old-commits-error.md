# Under `autocommit=False`, one failed commit failed every later transaction that only staged

Status: fixed

Found by: the tester of the fixes of SQL.

**How it showed.** A loader that skipped duplicates dropped every row after the first one.

**Cause.** The fix of W4 caused it. `stage` did not clear the note of a failed commit, and the driver's own `BEGIN` no longer did.

**Fix.** `stage` clears it, like any statement.

**Cost.** None.

**Tests.** `a_commit_of_newly_staged_writes_is_no_retry` in `crates/sqlite/tests/sealed/transactions.rs`.

**What its tester tried.** The first script passes. 3,000 random transactions of `stage`, `execute` and `executemany`, with and without `autocommit=False`, failed exactly when they had a duplicate.
