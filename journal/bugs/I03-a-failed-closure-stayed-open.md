# A failed Python closure left its transaction open

Status: fixed

Found by: a tester of the clients

**How it showed.** After `transact` had raised, queries showed its rows, later writes were never saved, and other connections
were locked out. It took an interrupt beside an open query, a signal after the body had raised, or a transaction that had failed
before the call.

**Cause.** One `ROLLBACK` in a `finally`. In the last case the VFS took the closure's `BEGIN` for a fresh start, and the package
took the transaction for the program's.

**Fix.** A closure's transaction has an owner, as in I01. If `ROLLBACK` fails, the traceback's frames are cleared, since they may
be all that keeps a query open, and it is tried again. `transact` is refused in a failed transaction. A handler that calls
`transact` while its thread is in one on that connection gets an error, where it could have waited for itself.

**Tests.** `bindings/tests/sqlite/test_signals.py`.

**Cost.** After such an interrupt, the traceback has no local variables.

**Later.** Since I19 an interrupt cannot fail the rollback. What was built for that case is deleted, and its cost is gone.
