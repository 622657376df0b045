# A raw `PRAGMA user_version` outlasts its rollback

Status: open

Found by: the tester of the last fixes to SQL.

**How it showed.** It was set on the driver's own connection, under SQLAlchemy's `autocommit=False`.

**Cause.** No pragma begins a transaction, even one that writes the file.

**Fix.** None was tried. It is older than X560's fix.

**Test.** `test_known_issue_pragmas_hold_on_the_drivers_own_connection`, in `bindings/tests/sqlite/test_frameworks.py`.
