# A closure that tried to close its `tx` committed

Status: fixed

Found by: the tester of SQL.

**How it showed.** A body caught the refusal of `tx.close()`, and its row was saved.

**Cause.** `close` refused without entering the session.

**Fix.** It fails the closure by the same function as a `COMMIT` or `ROLLBACK` on a `tx`, in all three languages.

**Cost.** A closure in C that calls `tg_sql_close(tx)` can no longer commit. `interface.c` did so, and now checks that it cannot.

**Tests.** `a_closure_that_tries_to_close_its_tx_writes_nothing` in `crates/sqlite/tests/sealed/transactions.rs`.

**What its tester tried.** Only the first scripts were run. They pass.
