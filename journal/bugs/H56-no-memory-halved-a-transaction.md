# Running out of SQLite's memory saved half of a transaction

Status: fixed

Found by: a tester of the clients

**How it showed.** Under `PRAGMA hard_heap_limit`, a statement failed and SQLite rolled back. In `sql`, and in a closure that went on, the
next write was committed alone.

**Cause.** The guard marked the transaction as failed only if it could begin an empty one in its place, which needs memory.

**Fix.** It marks it in any case, and begins the empty one at the next statement. `sql` also fails the transaction if it cannot undo
a request's failed write. That part was found by reading.

**Tests.** `nor_does_running_out_of_memory` in `crates/cli/tests/cluster/sql.rs`, `crates/sqlite/tests/out_of_memory.rs`, and
`a_failed_write_that_cannot_be_undone_fails_its_transaction` in `crates/programs/src/sql.rs`.

**Cost.** None.

**Seen to fail.** The first two with the mark made to depend on the `BEGIN` again, and the third with the failed undoing ignored.
