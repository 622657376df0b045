# Beside an old index whose function keeps failing, a new reader waits for the write lock

Status: open

Found by: the second tester of the fixes of SQL.

**How it showed.** A query of another table gets "database is locked" while a writer is at work.

**Cause.** Each new connection that has the function tries to mend that index again, which takes the lock.

**Fix.** None was tried. Dropping the index or correcting the row ends it. A reader could avoid the index at once if the lock is taken.

**Cost.** None.

**Tests.** `known_issue_a_reader_waits_for_no_writer_beside_an_index_whose_function_keeps_failing` in `crates/sqlite/tests/sealed/other_versions.rs`.
