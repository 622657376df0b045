# Python's `RETURNING` outside `BEGIN` was misreported

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** With `DEBUG = True`, Django's `migrate` failed, and `objects.create()` raised "not in doubt" with its row
stored. If the row was never fetched, `execute` and `commit()` returned with nothing acked.

**Cause.** The VFS let such a write stay uncommitted after `execute` had returned, and relied on the driver to read ahead.

**Fix.** The VFS refuses it in every language. The package's cursor wraps it in `BEGIN` and `COMMIT`, and keeps its rows.
`sqlite3.connect` is wrapped so that a sealed URI gets that class, beneath any factory of the program's. So the frameworks'
settings stay as they were. A connection that misses the wrapper is refused, which is safe.

**Tests.** `test_a_write_that_returns_rows_is_acked_before_execute_returns`, and Django's tests, which now have `DEBUG` on.
`bindings/tests/sqlite/test_failures.py` has one for each of the failures below.

**Cost.** The package wraps a function of the standard library, and each connection has a lock. `tg_sqlite_driver_reads_ahead` is gone.

**What failed.**

- Without the lock, another thread's writes ran inside the hidden transaction, returned success, and were rolled back with it.
- Looking only for the letters "returning" committed `SAVEPOINT returning_deposit` at once.
- Asking for a `factory` in the frameworks' settings broke programs that follow the released manual.
- Wrapping only in `volume.uri` missed the first `sqlite3.connect(volume.uri(...))`, so `Volume.open` does it too.
