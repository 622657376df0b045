# A converter read an old database's 0.3 as 0.30000000000000004

Status: fixed

Found by: the tester of SQL.

**How it showed.** A `decimal` column changed its value, though `CAST` did not.

**Cause.** The driver made the text with Rust's formatting.

**Fix.** SQLite makes it, with the digits that the result's database has.

**Cost.** None.

**Tests.** `test_a_converter_gets_the_text_that_its_database_makes_of_a_real` in `bindings/tests/sqlite/test_like_sqlite3.py`.

**What its tester tried.** For 40,000 random reals and the infinities, a converter got the same text as `CAST`, with 15 digits and with 17. In 120 cases a converter got the same text as `CAST`. They included `RETURNING`, closures, and a `restore` that changed the digits between the query and its fetch.
