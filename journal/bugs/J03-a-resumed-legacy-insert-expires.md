# A legacy insert into FTS5 that was busy fails its next run

Status: fixed

Found by: a tester of the fix of H62

**Closed by [the SQL engine](../sql-from-c.md).** The program prepares no statement, none stays open, and nothing expires them. `kept_statements`, in
`bindings/tests/sqlite/interface.c`, repeats an insert into FTS5 after a busy lock, beside queries, `RETURNING` and blobs.

The rest of this page is about release 0.4.

**How it shows.** In C on SQLite 3.40, inside `BEGIN`, an insert made by `sqlite3_prepare` is `SQLITE_BUSY`, and succeeds when it is stepped again. Its later
runs fail with `SQLITE_SCHEMA`, and write nothing. It is one more case of F53.

**Cause, by reading.** G08 spares such statements if the cache is as small at a write's end as at its start. SQLite traces no start for a resumed write, so
nothing is measured, and the guard expires the statements.

**Why it is open.** No fix was built. The guard would have to take a resumed write for the running statement, and each earlier change there let a fenced
instance read (H91, H62). The failure is clean, and `sqlite3_prepare_v2` avoids it.

**Test.** `test_known_issue_a_legacy_statement_that_was_busy_runs_again`, in `bindings/tests/sqlite/test_steps.py`.
