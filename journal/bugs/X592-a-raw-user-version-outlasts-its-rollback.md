# A raw `PRAGMA user_version` outlasts its rollback

Status: fixed

Found by: the tester of the last fixes to SQL.

**How it showed.** It was set on the driver's own connection, under SQLAlchemy's `autocommit=False`.

**Cause.** No pragma begins a transaction, even one that writes the file.

**Fix.** [The emulation is gone](../foreign-keys-in-sqlalchemy.md#what-replaced-it). The option is refused. Without it, the pragma is undone by a rollback just where it is on `sqlite3` with whole transactions.

**Test.** `test_sqlalchemy_refuses_the_drivers_autocommit`, in `bindings/tests/sqlite/test_frameworks.py`, and `test_each_step_is_as_on_sqlite3_or_is_refused`, in `test_pragmas.py` beside it.
