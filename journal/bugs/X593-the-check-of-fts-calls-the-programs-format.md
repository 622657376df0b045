# The check of a restored FTS table calls the program's `format()`

Status: open

Found by: the tester of the last fixes to SQL.

**How it showed.** If the program has replaced that function, statements can keep failing. If it has removed it, the table is not rebuilt.

**Fix.** None was tried. It is of X561's kind.

**Test.** None in the project.
