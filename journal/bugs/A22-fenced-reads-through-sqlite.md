# A fenced instance read through SQLite

Status: partly fixed

Found by: the review of release 0.3, by reading

**How it showed.** After a takeover the old instance still got an answer in three ways.

1. Its transaction had failed beside an open query, and it then set a progress handler.
2. It removed both callbacks inside a write transaction, and repeated a prepared write on pages that an open query had pinned.
3. It backed up a database of one page inside an old `BEGIN`.

**Cause.** In the first, the guard refused before it had checked that the refusal could be delivered. In the others SQLite
calls nothing of ours: a cursor that writes does not use `xFetch`, and no cursor does for the first page.

**Fix.** Every refusal checks the callbacks. A query is lent copies of its pages, so it holds none in the cache (F53). While
a blob or a write may have left pages there, the guard sets its authorizer again. That expires every statement, so the next write is prepared again, and the authorizer sees the missing
trace. A commit that would leave one page adds a free page, which is plain SQLite format.

**Tests.** `that_is_noticed_by_a_statement_in_a_transaction_that_has_failed` and
`that_is_noticed_in_a_prepared_write_whatever_has_left_its_pages_in_the_cache` in `crates/sqlite/tests/sealed/callbacks.rs`, and
`a_backup_of_a_database_without_tables_is_confirmed` in `fencing.rs`.

**Cost.** Queries in a transaction copy each page that they use. F53 says when statements are prepared again. A database without tables has
one more page, or two with `auto_vacuum`.

**Still open.** Neither can commit anything, and each has a test that is expected to fail.

- With both callbacks replaced in mid-transaction, a prepared write still runs on pages that a withheld call has left in
  the cache. So it does on those of a blob that was open for writing, an unfinished `RETURNING` or a query from before the
  transaction, if the authorizer is the program's too or the write was prepared since
  (`that_is_noticed_if_the_authorizer_is_replaced_after_a_blob_was_open_for_writing`). An ordinary open query no longer
  leads there (`that_is_noticed_if_the_authorizer_is_replaced_too`). SQLite tells nothing of a blob's close. Python's `tallyguard.Connection` notices each replacement at once.
- A backup inside an open transaction is not confirmed while SQLite sees fewer than two pages: before the first commit, in a
  database that release 0.3 left with one page, or beside a query that was open at such a commit
  (`a_backup_of_a_database_without_pages_is_confirmed`). It shows no table, and nothing that the transaction was not confirmed for.

**Ruled out, by reading SQLite's source.** None of these was built.

| Idea | Why not |
|---|---|
| `query_only` between statements | No callback comes before a blob is opened for writing, so every such blob would fail. An authorizer can also deny the pragma. |
| Expiring a statement as it is prepared | SQLite clears the flag when it finishes preparing. |
| The legacy profile callback, which reads the VFS's clock | `sqlite3_trace_v2` overwrites its bit. |
| Unpinning pages with `ROLLBACK TO` | After a change to the schema it aborts the program's open queries. |
| Giving an empty database two pages | That fixes its page size and encoding before the program has chosen them. |
