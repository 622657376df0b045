# A write to FTS5 or R*Tree expires statements made by `sqlite3_prepare`

Status: open

Found by: a tester of the second fixes to SQLite

**How it showed.** In a transaction, such an insert runs once. Then it and the connection's other legacy statements fail
cleanly with `SQLITE_SCHEMA`. Release 0.3 ran them. It is one more case of F53.

**Cause.** By reading: the table keeps a blob open, which may hold pages in SQLite's cache, so the guard expires the
statements.

**Tests.** `nor_does_a_write_to_a_virtual_table`, in `crates/sqlite/tests/sealed/callbacks.rs`, is expected to fail.

**Cost.** Such programs must use `sqlite3_prepare_v2`.

**Not tried.** Leaving a module's blob out of the count. Its pages would stay cached, so a fenced instance that had replaced
both callbacks could answer from them, which is worse.
