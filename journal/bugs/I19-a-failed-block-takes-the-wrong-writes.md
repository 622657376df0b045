# A failed block whose rollback is interrupted takes the wrong writes for its own

Status: fixed

Found by: a tester of the last fixes

**How it showed.** Both cases take `interrupt` beside an open query. With a `with db:` inside an `ExitStack`'s block, a plain cursor's `COMMIT` saves the outer
block's writes, as in 0.3. And the first use of a kept `__exit__` rolls back other databases' transactions that began after its look-up, which is new.

**Cause.** A rollback could fail. The package then had the VFS refuse what the thread had changed since some moment, and had to guess that moment (I17).

**Fix.** The rollback no longer fails. SQLite rolls back when it interrupts a write, so after a failed `ROLLBACK` the package runs
`VACUUM"main"INTO(NULL);`. That counts as a write, needs no schema, asks no authorizer, and always fails. It can be prepared during an interrupt, because the
parser looks for one only at a space or at the end of the text. If no interrupt is in force, the VFS refuses it, which rolls back too. The VFS takes
its end for a closure's own `ROLLBACK`. Closures in Rust and C do the same, so the write lock no longer stays (H59, I01).

Deleted with it: the batch of each block, our `__enter__`, the failing of other connections' transactions (I11), and the clearing of tracebacks (I03).

**Tests.** In `bindings/tests/sqlite/test_signals.py`: `test_a_failed_block_with_another_inside_is_not_committed`, `test_a_kept_exit_leaves_another_database_alone`,
`test_an_interrupt_does_not_fail_a_rollback` and `test_an_authorizer_does_not_fail_a_rollback`. For C, `test_an_interrupted_closure_frees_the_lock`, and for Rust
`an_interrupted_closure_is_rolled_back_beside_an_open_query`.

**Cost.** It rests on where SQLite's parser looks for an interrupt, which is not documented. The tests pin that on 3.40 and 3.55. If it changed, the
connection's next call would still roll back, but a plain cursor could commit a block first.

**Not built.** Keeping the first `__enter__` of each transaction, which would still take other connections' writes. A library call that fails one connection's
transaction, which would keep the lock, and for which Python has no handle. A bare `VACUUM;`, which would really run if the transaction had just ended.
