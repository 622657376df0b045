# A busy write under `IMMEDIATE` left a transaction open

Status: fixed

Found by: the tester of the drivers.

**How it showed.** After "database is locked", later changes of the schema joined a transaction that `sqlite3` would not have had, and a restart undid them.

**Cause.** The driver always began a deferred transaction, which then took the lock at every statement.

**Fix.** The implicit transaction is SQLite's own `BEGIN`, or `BEGIN IMMEDIATE` under that level and `EXCLUSIVE`.

**Cost.** `Outside` has a new variant, `BeginImmediate`.

**Tests.** `a_busy_write_leaves_open_only_a_deferred_transaction_whose_queries_take_no_lock` in `crates/sqlite/tests/sealed/transactions.rs`, and `test_a_busy_write_leaves_open_only_a_deferred_transaction` in `bindings/tests/sqlite/test_like_sqlite3.py`.

**What its tester tried.** 300 random programs of 40 calls, with missing tables, values that cannot be bound, savepoints and three isolation levels, matched `sqlite3` in rows and in what stayed open. The class of a binding's error was not compared. W56's first script passes.
