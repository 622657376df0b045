# With `UNIQUE` before `NOT NULL` or `AS`, deleting a duplicate still corrupted a mended index

Status: fixed

Found by: the third tester of SQL's fixes. It was the rest of X160 and X163.

**How it showed.** The next launch updated and deleted the wrong row.

**Cause.** SQLite makes a column's index as it reads `UNIQUE`, before it knows the rest of the column.

**Fix.** Both flags are set once the table is whole.

**Test.** `an_index_with_duplicates_outlasts_a_rename_and_the_deletion_of_either_row`, in `crates/sqlite/tests/sealed/other_versions.rs`.

**Cost.** None.

**What its tester tried.** Its script, which passes.

**Since 0.7.** [Setting indexes aside](../setting-indexes-aside.md) replaces this fix, and names the tests that replace these.
