# Beside an old index with duplicates, readers waited for the write lock

Status: fixed

Found by: the tester of the fixes of SQL.

**How it showed.** A new connection's query of another table got "database is locked".

**Cause.** The fix of K106 caused it. Such an index stayed due for mending, which takes the lock.

**Fix.** It counts as mended. Duplicates are looked for apart from that, in a snapshot of the index's own entries.

**Cost.** While it has duplicates, each new connection scans that index once.

**Tests.** `a_later_launch_avoids_that_one_too_and_needs_no_lock_for_it` in `crates/sqlite/tests/sealed/other_versions.rs`.

**What its tester tried.** The first script passes. The look for duplicates without a lock races with another connection's mending (X162), and an index whose function keeps failing still locks readers out (X164).

**Since 0.7.** [Setting indexes aside](../setting-indexes-aside.md) replaces this fix, and names the tests that replace these.
