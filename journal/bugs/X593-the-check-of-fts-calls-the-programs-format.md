# The check of a restored FTS table calls the program's `format()`

Status: fixed

Found by: the tester of the last fixes to SQL.

**How it showed.** If the program has replaced that function, statements can keep failing. If it has removed it, the table is not rebuilt.

**Cause.** The check calls functions by name, and takes a failure for a no.

**Fix.** The engine looks at the rows' values itself, with no SQL function. A first fix ended there, and a test that replaces every built-in function still failed: FTS5 calls
`count()` by name in its own statements. So the check and the rebuild now run with SQLite's own functions, whatever the program has defined.

**Tests.** `so_they_can_whichever_functions_the_program_has_removed_or_replaced` in `crates/sqlite/tests/sealed/backups.rs`, and
`test_an_fts_table_is_rebuilt_whatever_has_become_of_a_function` in `bindings/tests/sqlite/test_other_versions.py`.
