# A write to FTS5 or R*Tree expires statements made by `sqlite3_prepare`

Status: fixed

Found by: a tester of the second fixes to SQLite

**How it showed.** In a transaction, such an insert runs once. Then it and the connection's other legacy statements fail
cleanly with `SQLITE_SCHEMA`. Release 0.3 ran them. It is one more case of F53.

**Cause.** The table keeps a blob open until the transaction ends. That held pages in SQLite's cache, so the guard expired the
statements.

**Fix.** The blob is lent copies, as a query is. SQLite prefers a cached page to a copy, so the cache is emptied after each write
that the table runs inside the statement. The guard does not trust that: it compares `SQLITE_DBSTATUS_CACHE_USED` at the statement's
end with its value once the locks were taken, and expires the statements unless they are equal.

**Tests.** `nor_does_a_write_to_a_virtual_table`, `nor_does_any_other_use_of_one` and
`a_replacement_is_noticed_beside_the_blob_that_a_virtual_table_keeps_open`, in `crates/sqlite/tests/sealed/callbacks.rs`. The last
fails without the comparison. `test_legacy_statements_fill_virtual_tables` runs such a C program on 3.40.

**Cost.** Outside closures, a write copies each page that it only reads, and a virtual table's inner writes read their pages again.
