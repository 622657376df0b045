# While any old index is avoided, sound `UNIQUE` generated columns are scanned

Status: fixed

Found by: the third tester of SQL's fixes. The fix of X163 caused it.

**How it showed.** A lookup took 10.9 ms in place of 0.6. The answers are right.

**Cause.** Such an index's name changes with its table's, so all of that kind are avoided.

**Fix.** Such an index is avoided by its own name, for as long as the schema has the version that the review saw. After any change of the schema all of
that kind are avoided, until the connection's next statement outside a transaction reviews them again. What the launch knows of them by name is dropped then too.

**Cost.** While one of them cannot be repaired, each change of the schema has them scanned again.

**Rejected.** Naming an index by its root page, which a vacuum moves. Listing the sound ones, whose names a renamed table can take over.

**Test.** `a_sound_unique_column_is_searched_beside_an_index_that_is_avoided` and `so_is_one_beside_another_such_column_that_has_duplicates`, in `crates/sqlite/tests/sealed/other_versions.rs`.

**What its tester tried.** Its script passes. Nothing else was tried.

**Since 0.7.** [Setting indexes aside](../setting-indexes-aside.md) replaces this fix, and names the tests that replace these.
