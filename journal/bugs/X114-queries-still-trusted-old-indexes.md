# Queries still trusted an old index in two ways

Status: fixed

Found by: the tester of the fixes of SQL.

**How it showed.** `SELECT DISTINCT` gave a value twice. A connection that lacked one of an index's functions searched it by another term, and missed a row.

**Cause.** The fix of K106 missed both.

**Fix.** `DISTINCT` does not rely on an avoided index, and one that a connection cannot compute is avoided until it has been checked.

**Cost.** If an avoided index is dropped and created again inside one transaction, connections that are open go on avoiding its name. They scan, and `INDEXED BY` fails.

**Tests.** `a_later_launch_avoids_that_one_too_and_needs_no_lock_for_it` in `crates/sqlite/tests/sealed/other_versions.rs`, and `a_connection_that_lacks_an_old_indexs_function_does_not_search_by_its_other_terms` in `crates/sqlite/tests/sealed/other_versions.rs`.

**What its tester tried.** Both first scripts pass. But deleting one of two duplicates corrupts the index, which is then trusted (X160), renaming a table brings back its avoided index (X163), and the review of a mended database switches `defer_foreign_keys` off (X165).

**Since 0.7.** [Setting indexes aside](../setting-indexes-aside.md) replaces this fix, and names the tests that replace these.
