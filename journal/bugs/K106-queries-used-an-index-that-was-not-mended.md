# Queries used an old index that could not be made right

Status: fixed

Found by: a second reading of the SQL engine.

**How it showed.** An index whose function failed twice was left unchecked, and a search in it missed rows. In a `UNIQUE` one whose rows now shared a key, a search found only the first.

**Cause.** The planner knew nothing of what the check had left.

**Fix.** Queries avoid such an index, and each new connection looks at it again. The other three points are no faults of an index: a stored generated column keeps its value, as is promised for all stored values; `LIKE` treats blobs as on a plain 3.55, and no file says how its writer was built; and release 0.4 cannot be changed.

**Cost.** Four changes to SQLite's source. Such queries scan the table, and `INDEXED BY` fails. Writes still use an unchecked index, so it may miss a duplicate, or report itself corrupt, until it is dropped.

**Rejected.** SQLite's own flag `bNoQuery`. It is lost when the schema is read again, and a first try at that one place failed both tests, since a search by a unique key goes round it.

**Tests.** `no_query_uses_an_index_that_could_not_be_checked` in `crates/sqlite/tests/sealed/other_versions.rs`, and `nor_a_unique_one_in_which_two_rows_now_have_the_same_key` in `crates/sqlite/tests/sealed/other_versions.rs`.

**What its tester tried.** A search now finds both rows that share a key. But the fix makes new readers wait for the write lock (X112). `DISTINCT`, and a connection that lacks the index's function, still answer wrongly (X114). A database that 0.5 has mended is not checked again (X115).

**Since 0.7.** [Setting indexes aside](../setting-indexes-aside.md) replaces this fix, and names the tests that replace these.
