# Deleting one of two rows that share a key in a mended index corrupted it

Status: fixed

Found by: the second tester of the fixes of SQL.

**How it showed.** The other row's entry went, and later statements changed and deleted a third row.

**Cause.** SQLite deletes from a `UNIQUE` index of `NOT NULL` columns by the key alone.

**Fix.** `build.rs` turns that short cut off for an index on a virtual column or with a `WHERE`, as it already is for expressions.

**Cost.** Two changes to SQLite's source.

**Tests.** `an_index_with_duplicates_outlasts_a_rename_and_the_deletion_of_either_row` in `crates/sqlite/tests/sealed/other_versions.rs`.

**Since 0.7.** [Setting indexes aside](../setting-indexes-aside.md) replaces this fix, and names the tests that replace these.
