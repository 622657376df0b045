# Under a low limit, an older SQLite's indexes were used unchecked

Status: fixed

Found by: a tester of the clients. By its code, release 0.5 has it.

**How it showed.** With `SQLITE_LIMIT_EXPR_DEPTH` at 10, or `max` removed, a query found 52 of 100 rows, and a `UNIQUE` index took duplicates.

**Cause.** The check's own queries failed. That was taken for a lasting fault of the schema, and every index was trusted.

**Fix.** The check runs without the program's limits, and lists the indexes with no SQL function. If it still cannot list them, queries use no computed index.
That also finds `USING FTS5` under `PRAGMA case_sensitive_like`.

**Test.** `no_limit_or_removed_function_keeps_an_index_from_being_mended` and `queries_do_without_computed_indexes_that_cannot_be_listed`, in `crates/sqlite/tests/sealed/other_versions.rs`.

**Cost.** The schema of a database that is to be checked is read without those limits. The limit on a value's length stays, and fails the statement.
Where a table's name hides one of SQLite's `pragma_` tables, the indexes stay unmended, so a `UNIQUE` one can still take a duplicate.

**What its tester tried.** Its first case, on real processes, which now passes. Probes of the six fixes to SQL found X590 to X593.

**Since 0.7.** [Setting indexes aside](../setting-indexes-aside.md) replaces this fix, and names the tests that replace these.
