# Renaming a table brought back its avoided index

Status: fixed

Found by: the second tester of the fixes of SQL.

**How it showed.** A search found one of two rows again.

**Cause.** An index is avoided by its name, and a constraint's is renamed with its table.

**Fix.** While a connection avoids any index, it avoids each constraint's index on a virtual column.

**Cost.** Sound ones of that kind are scanned round too, meanwhile.

**Tests.** `an_index_with_duplicates_outlasts_a_rename_and_the_deletion_of_either_row` in `crates/sqlite/tests/sealed/other_versions.rs`.

**Since 0.7.** [Setting indexes aside](../setting-indexes-aside.md) replaces this fix, and names the tests that replace these.
