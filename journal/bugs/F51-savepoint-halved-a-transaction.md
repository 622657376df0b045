# A savepoint let half of a transaction be saved

Status: fixed

Found by: a tester of the fixes to SQLite

**How it showed.** In `sql` and `Pipelined`, with a full database and an FTS table, a savepoint failed and SQLite rolled
back. The later statements then committed alone.

**Cause.** FTS empties its buffer at a savepoint. The guard took any statement that controls a transaction for one that may
end it.

**Fix.** Only `COMMIT`, `ROLLBACK` and the release of the outermost savepoint may end it. The guard follows the savepoints'
names to tell which that is.

**Tests.** `a_pipelined_transaction_that_a_savepoint_rolls_back_refuses_its_rest`, in
`crates/sqlite/tests/sealed/failures.rs`.

**Cost.** None.

**Ruled out.** Asking whether SQLite has committed is not enough, since a transaction without changes makes no call for that.
