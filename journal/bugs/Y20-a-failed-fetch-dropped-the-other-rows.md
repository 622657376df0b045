# After a row that could not be decoded, a cursor dropped the rest

Status: fixed

Found by: the tester of the drivers, as a lead.

**How it showed.** The next `fetchall` gave no rows, as if there were none.

**Cause.** A fetch moved past all of its rows before it had made any.

**Fix.** As in `sqlite3`, the next fetch starts at the row that could not be decoded, or after the one whose `row_factory` raised.

**Cost.** None.

**Tests.** `test_each_program_ends_as_it_does_with_sqlite3` in `bindings/tests/sqlite/test_like_sqlite3.py`.
