# A query failed the statements made by `sqlite3_prepare`

Status: fixed

Found by: a tester of the fixes to SQLite

**Closed by [the SQL engine](../sql-from-c.md).** The program prepares no statement, none stays open, and nothing expires them. `kept_statements`, in
`bindings/tests/sqlite/interface.c`, repeats an insert into FTS5 after a busy lock, beside queries, `RETURNING` and blobs.

The rest of this page is about release 0.4.

**How it showed.** Inside a write transaction, one query made every such statement fail with `SQLITE_SCHEMA`. The fix of A22
brought it.

**Cause.** The guard expired all statements at each query's first row, since an open query holds pages in the cache. SQLite
prepares again only those made by `_v2` or `_v3`.

**Fix.** Outside closures and pipelined calls, `xFetch` lends a query copies of its pages, so it holds none in the
cache, even while it is open. Statements expire only if pages may really be there (`crates/vfs/src/guard/cache.rs`).

**Tests.** `a_query_expires_no_prepared_statement`, `nor_does_one_from_before_the_transaction` and `an_open_query_follows_the_writes_and_rollbacks_beside_it`, in
`crates/sqlite/tests/sealed/callbacks.rs`.

**Cost.** Such a query copies a page each time that it uses it. Closures still use the cache. On 200,000 rows, on a
loaded machine, a scan took as long as before, and a join with random lookups took 0.56 s of CPU in place of 0.30 s.

**Still open.** Under the write lock or beside temporary tables, statements still expire after a write with `RETURNING`, a
blob that is opened for writing, or a query whose function writes. They then go on doing so for as long as any query or blob stays
open, such as a virtual table's. The statement fails cleanly, with the code that SQLite documents for it.
`nor_does_a_write_that_returns_rows` is expected to fail.

**Why.** The program gets control while a cursor that writes holds cached pages. By A22, only expiry or `query_only` can stop a
prepared write on those. `query_only` was built, and failed as A22 says. Using neither would let a fenced instance answer, which is
worse.

**Ruled out.** No call of 3.40 tells how a statement was prepared. A macro in the header that maps `sqlite3_prepare` to
`_v2` would change the codes of `sqlite3_step`, so that a program could miss a failure.
