# A raw `OFF` and `ON` can leave a pooled connection's foreign keys off

Status: open

Found by: the tester of the last fixes to SQL.

**How it showed.** Under SQLAlchemy's `autocommit=False`, the driver's own connection got `OFF`, a script and `ON`. `sqlite3` keeps the keys on. X560's fix caused that form, and three others are older.

**Cause.** An `OFF` outside a transaction is not noted, and the script leaves one open, in which the `ON` is ignored.

**Fix.** None was tried. The fix of X560 stays, since that bug saved half a transaction.

**Test.** `test_known_issue_pragmas_hold_on_the_drivers_own_connection`, in `bindings/tests/sqlite/test_frameworks.py`.
