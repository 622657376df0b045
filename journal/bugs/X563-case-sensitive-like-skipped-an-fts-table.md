# Under `case_sensitive_like`, another SQLite's FTS table was not rebuilt

Status: fixed

Found by: a tester of the clients.

**How it showed.** A restored table that was made with `USING FTS5` kept the words of the other SQLite's digits.

**Cause.** The check looked for such tables with `LIKE '%fts%'`.

**Fix.** The engine reads the table's definition itself, as for [X561](X561-a-low-limit-skipped-the-check-of-old-indexes.md).

**Test.** `reals_that_a_sqlite_with_other_digits_put_into_an_fts_table_can_be_deleted`, in `crates/sqlite/tests/sealed/backups.rs`.

**Cost.** None.
