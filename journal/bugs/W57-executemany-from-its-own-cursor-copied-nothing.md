# `executemany` from its own cursor succeeded, and copied nothing

Status: fixed

Found by: the tester of the drivers.

**How it showed.** A migration copied no row, and dropped the old table.

**Cause.** The cursor dropped its last result before it read the parameters.

**Fix.** It binds first, so the rows are copied. `sqlite3` raises there.

**Cost.** None.

**Tests.** `test_executemany_takes_the_rows_of_its_own_cursor` in `bindings/tests/sqlite/test_like_sqlite3.py`.

**What its tester tried.** Only the first scripts were run. They pass.
