# A raw `OFF` and `ON` can leave a pooled connection's foreign keys off

Status: fixed

Found by: the tester of the last fixes to SQL.

**How it showed.** Under SQLAlchemy's `autocommit=False`, the driver's own connection got `OFF`, a script and `ON`. `sqlite3` keeps the keys on. X560's fix caused that form, and three others are older.

**Cause.** An `OFF` outside a transaction is not noted, and the script leaves one open, in which the `ON` is ignored.

**Fix.** [The emulation is gone](../foreign-keys-in-sqlalchemy.md#what-replaced-it). The option is refused, a setting cannot change inside a transaction, and the pool replaces a connection whose settings have changed.

**Test.** `test_the_drivers_own_connection_loses_no_rows_and_no_keys` and `test_each_step_is_as_on_sqlite3_or_is_refused`, in `bindings/tests/sqlite/test_pragmas.py`.
