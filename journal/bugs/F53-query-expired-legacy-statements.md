# A query failed the statements made by `sqlite3_prepare`

Status: partly fixed

Found by: a tester of the fixes to SQLite

**How it showed.** Inside a write transaction, one query made every such statement fail with `SQLITE_SCHEMA`. The fix of A22
brought it.

**Cause.** The guard expired all statements at each query's first row, since an open query holds pages in the cache. SQLite
prepares again only those made by `_v2` or `_v3`.

**Fix.** Inside a transaction or beside temporary tables, `xFetch` lends a query copies of its pages, so it holds none in the
cache, even while it is open. Statements expire only if pages may really be there (`crates/vfs/src/guard/cache.rs`).

**Tests.** `a_query_expires_no_prepared_statement` and `an_open_query_follows_the_writes_and_rollbacks_beside_it`, in
`crates/sqlite/tests/sealed/callbacks.rs`.

**Cost.** Such a query copies a page each time that it uses it. Closures still use the cache. On 200,000 rows, on a
loaded machine, a scan took as long as before, and a join with random lookups took 0.56 s of CPU in place of 0.30 s.

**Still open.** Under the write lock or beside temporary tables, statements still expire after a write with `RETURNING`, a
blob that is opened for writing, a query whose function writes, and beside an open query that began before the transaction,
in a closure or in a write's function. The statement fails cleanly, with the code that SQLite documents for it.
`nor_does_a_write_that_returns_rows` is expected to fail. Not expiring there would let a fenced instance answer, which is
worse.

**Ruled out.** No call of SQLite's tells how a statement was prepared. A macro in the header that maps `sqlite3_prepare` to
`_v2` would change the codes of `sqlite3_step`, so that a program could miss a failure.
