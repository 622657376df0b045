# A script between a late `OFF` and its `ON` cascades

Status: fixed

Found by: the tester of the last fixes to SQL.

**How it showed.** In SQLAlchemy, a write, `OFF`, `executescript` and `ON` deleted child rows with no error. X540's fix caused that form, and two others are older.

**Cause.** The script's hidden commit ends the suspension, and a transaction that the driver begins has none.

**Fix.** [The emulation is gone](../foreign-keys-in-sqlalchemy.md#what-replaced-it). The late `OFF` raises.

**Test.** `test_the_drivers_own_connection_loses_no_rows_and_no_keys`, in `bindings/tests/sqlite/test_pragmas.py`.
