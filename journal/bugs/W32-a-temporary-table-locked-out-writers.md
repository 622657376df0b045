# A write to a temporary table locked out every other writer

Status: fixed

Found by: the tester of SQL.

**How it showed.** Others got "database is locked", and so did that write beside one of them.

**Cause.** The lock was taken for any statement that was not read-only, and for every statement of Python's implicit transaction.

**Fix.** It is taken early only if the running statement's program writes to `main`. That is asked as SQLite locks, since a statement may be prepared again.

**Cost.** None.

**Tests.** `only_a_write_to_the_sealed_database_takes_its_lock` in `crates/sqlite/tests/sealed/transactions.rs`.

**What its tester tried.** Four writers raced with temporary triggers that write to the sealed database, views, FTS, R*Tree, `ANALYZE`, `REINDEX`, pragmas and `VACUUM`. None was refused, and no update was lost.
