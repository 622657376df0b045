# Python refused `RETURNING` in a script, or after a semicolon

Status: fixed

Found by: a tester of the fixes to SQLite

**How it showed.** `executescript` stopped at such a write outside `BEGIN`, which release 0.3 ran. So did `execute` after a
leading `;` or byte order mark.

**Cause.** The package wrapped only `execute`, and skipped less than SQLite does before the first word.

**Fix.** A script with that keyword runs one statement at a time, through `execute`. The marks are skipped.

**Tests.** `test_returning_works_in_a_script_and_after_marks_that_sqlite_skips`, in `bindings/tests/sqlite/test_failures.py`.

**Cost.** In such a script an unbound parameter is an error, as in `execute`. G06 has ended that.
