# A `UNIQUE` index that release 0.5 had mended was never checked for duplicates

Status: fixed

Found by: the tester of the fixes of SQL.

**How it showed.** A search still found one of two rows.

**Cause.** The fix of K106 looked only while it mended.

**Fix.** Each launch looks once in any database whose stamp says that it was mended. That stamp is the same as release 0.5's.

**Cost.** One scan of each such index for each launch.

**Tests.** `a_later_launch_avoids_that_one_too_and_needs_no_lock_for_it` in `crates/sqlite/tests/sealed/other_versions.rs`.

**What its tester tried.** Both first scripts pass. But deleting one of two duplicates corrupts the index, which is then trusted (X160), renaming a table brings back its avoided index (X163), and the review of a mended database switches `defer_foreign_keys` off (X165).

**Since 0.7.** [Setting indexes aside](../setting-indexes-aside.md) replaces this fix, and names the tests that replace these.
