# A reader that connected during the mending marked an index as free of duplicates

Status: fixed

Found by: the second tester of the fixes of SQL.

**How it showed.** For the rest of the launch, a search found one of two rows.

**Cause.** The fix of X112 caused it. The reader's snapshot was from before the mending's commit.

**Fix.** A finding is kept only if the index was checked before the snapshot, and nothing was mended or restored meanwhile.

**Cost.** None.

**Tests.** `a_reader_that_connects_during_the_mending_does_not_hide_its_duplicates` in `crates/sqlite/tests/sealed/other_versions.rs`.

**Since 0.7.** [Setting indexes aside](../setting-indexes-aside.md) replaces this fix, and names the tests that replace these.
