# A script between a late `OFF` and its `ON` cascades

Status: open

Found by: the tester of the last fixes to SQL.

**How it showed.** In SQLAlchemy, a write, `OFF`, `executescript` and `ON` deleted child rows with no error. X540's fix caused that form, and two others are older.

**Cause.** The script's hidden commit ends the suspension, and a transaction that the driver begins has none.

**Fix.** None was tried. The fix of X540 stays, since `sqlite3` deletes these rows too, and lacks that bug.

**Test.** `test_known_issue_pragmas_hold_on_the_drivers_own_connection`, in `bindings/tests/sqlite/test_frameworks.py`.
