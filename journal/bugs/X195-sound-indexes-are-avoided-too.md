# While any old index is avoided, sound `UNIQUE` generated columns are scanned

Status: fixed

Found by: the third tester of SQL's fixes. The fix of X163 caused it.

**How it showed.** A lookup took 10.9 ms in place of 0.6. The answers are right.

**Cause.** Such an index's name changes with its table's, so all of that kind are avoided.

**Fix.** Those indexes share one name in the list of avoided ones, so no other index's fault reaches them.

**Cost.** If one of them cannot be repaired, the others are still scanned round.

**Rejected.** Naming an index by its root page, which a vacuum moves. Listing the sound ones, whose names a renamed table can take over.

**Test.** `a_sound_unique_column_is_searched_beside_an_index_that_is_avoided`, in `crates/sqlite/tests/sealed/other_versions.rs`.
