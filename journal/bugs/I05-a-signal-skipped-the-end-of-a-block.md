# A signal skipped both the commit and the rollback of `with db:`

Status: fixed

Found by: a tester of the clients, by reading

**How it showed.** The block raised the signal's exception with its transaction open. Later writes joined that, and a later
commit saved what the block had left.

**Cause.** The package's `__exit__` was a Python method, and a handler can raise on the way into one. That of `sqlite3` is in C.

**Fix.** `__exit__` resumes a generator that already waits inside its `try`. Its commit or rollback is recorded first, so the
next call rolls back what a failure has left (I01). The new transaction that `autocommit=False` needs is recorded likewise.

**Tests.** `test_a_signal_at_any_bytecode_loses_nothing` and `test_an_interrupt_does_not_fail_a_rollback`, in
`bindings/tests/sqlite/test_signals.py`.

**Cost.** None.
