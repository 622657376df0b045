# Python's hidden transaction stayed open, and later writes were lost

Status: fixed

Found by: a tester of the clients

**How it showed.** A write with `RETURNING` outside `BEGIN` failed on a closed cursor, by `interrupt` beside an open query, or
by a signal's exception. Every later write on that connection succeeded, and none was committed. The fix of A24 brought it.

**Cause.** The package tried its `ROLLBACK` once, in a generator's `finally`, and remembered nothing.

**Fix.** The transaction has a recorded owner. `BEGIN`, that record, the write, its rows and `COMMIT` are steps of one call
into C, so no signal's handler runs between them. The owner is a generator, and Python itself knows whether that is running.
Each call on the connection first rolls back a transaction whose owner has stopped, and fails if it cannot. If the first
`ROLLBACK` fails, the VFS is told to refuse that transaction, which covers a cursor of another class.

**Tests.** `bindings/tests/sqlite/test_signals.py`, which raises before each bytecode of each kind of call in turn.

**Cost.** After an interrupt beside an open query of the program's, the write lock can stay until that connection's next call.

**Not built.** Dropping the hidden transaction, and letting the VFS admit a marked write. Converters and row factories run
while such a write is unfinished. A write from there would be refused, SQLite would roll back both, and the first would still
report success. And a converter's error would commit the write by a reset, which drops the commit's error.

**Later.** Since I19 an interrupt cannot fail the rollback. What was built for that case is deleted, and its cost is gone.
