# The check of a restored FTS table calls the program's `format()`

Status: open

Found by: the tester of the last fixes to SQL.

**How it showed.** If the program has replaced that function, statements can keep failing. If it has removed it, the table is not rebuilt.

**Cause.** The check calls functions by name, and takes a failure for a no.

**Fix.** None was tried. It is of X561's kind.

**Test.** `test_known_issue_an_fts_table_is_rebuilt_without_a_function`, in `bindings/tests/sqlite/test_frameworks.py`.
