# Beside an old index whose function keeps failing, a new reader waits for the write lock

Status: fixed

Found by: the second tester of the fixes of SQL.

**How it showed.** A query of another table gets "database is locked" while a writer is at work.

**Cause.** Each new connection that has the function tries to mend that index again, which takes the lock.

**Fix.** Once an index's function has failed, each connection first computes the entries with no lock, and avoids the index if that fails too.

**Cost.** If the function now works, the table is read twice more.

**Test.** `a_reader_waits_for_no_writer_beside_an_index_whose_function_keeps_failing`, in `crates/sqlite/tests/sealed/other_versions.rs`.

**Since 0.7.** [Setting indexes aside](../setting-indexes-aside.md) replaces this fix, and names the tests that replace these.
