# Scripts with `RETURNING` stopped halfway

Status: fixed

Found by: a tester of the second fixes to SQLite

**How it showed.** `executescript` failed at a row that was not UTF-8 or that a converter rejected, and at a byte order mark
before `CREATE TRIGGER`. The fix of F56 brought it.

**Cause.** Such a script ran through `execute`, which converts rows, and `sqlite3.complete_statement` does not skip the mark.

**Fix.** Each part runs through Python's own `executescript`, which reads no row. Since that commits first, the script is
split only where no transaction is open. The mark counts as a space.

**Tests.** `test_a_script_with_returning_reads_no_row_and_keeps_its_transactions`, in
`bindings/tests/sqlite/test_failures.py`.

**Cost.** The package follows a script's savepoints by name. In return it no longer changes `isolation_level`, and an unbound
parameter is null again.
