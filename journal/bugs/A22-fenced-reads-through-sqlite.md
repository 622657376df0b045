# A fenced instance read through SQLite

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** After a takeover the old instance still got an answer in three ways.

1. Its transaction had failed beside an open query, and it then set a progress handler.
2. It removed both callbacks inside a write transaction, and repeated a prepared write on pages that an open query had pinned.
3. It backed up a database of one page inside an old `BEGIN`.

**Cause.** In the first, the guard refused before it had checked that the refusal could be delivered. In the others SQLite
calls nothing of ours: a cursor that writes does not use `xFetch`, and no cursor does for the first page.

**Fix.** Every refusal checks the callbacks. A query is lent copies of its pages, so it holds none in the cache (F53). While
a blob or a write may have left pages there, the guard sets its authorizer again. That expires every statement, so the next write is prepared again, and the authorizer sees the missing
trace. The cache is emptied after each statement of a withheld call too, unless it is a closure's or a pipelined one. A commit that would
leave one page adds a free page, which is plain SQLite format. A database that an older release left with one page is read as if it had
that page, and its next commit stores it.

**Tests.** `that_is_noticed_by_a_statement_in_a_transaction_that_has_failed` and
`that_is_noticed_in_a_prepared_write_whatever_has_left_its_pages_in_the_cache` and `that_is_noticed_after_a_withheld_call`, in
`crates/sqlite/tests/sealed/callbacks.rs`. `a_backup_of_a_database_without_tables_is_confirmed` and
`so_is_one_of_a_database_that_an_older_release_left_with_one_page`, in `fencing.rs`.

**Cost.** Queries outside closures copy each page that they use. F53 says when statements are prepared again. A database without tables has
one more page, or two with `auto_vacuum`. Python's `executemany` of 50,000 rows with one index took 0.17 to 0.20 s of CPU in place of
0.09 to 0.12 s, in nine alternate runs on a loaded machine.

**Still open.** None can commit anything, and each has a test that is expected to fail. Python's `tallyguard.Connection` notices each
replacement at once, so it has only the last.

| With | What is not confirmed | Test |
|---|---|---|
| Both callbacks replaced in a transaction | A query of the first page: the schema, or a field such as `user_version` | `that_is_noticed_by_a_query_of_the_first_page` |
| The same, and the authorizer replaced or the write prepared since | A prepared write on the pages of a blob that was open for writing, or of another case of F53. Also on those of a `temp` that a backup has filled (H52) | `that_is_noticed_if_the_authorizer_is_replaced_after_a_blob_was_open_for_writing` |
| A lock held since the database had under two pages | A backup. It shows no table, and nothing that the transaction was not confirmed for | `a_backup_of_a_database_without_pages_is_confirmed` |

## Why no design closes these

This follows `sqlite3Step`, `OP_Transaction`, `getPageMMap` and `sqlite3_backup_step` in 3.55. The tests show the same.

Setting a trace, a progress handler or an authorizer calls nothing but the connection's mutex, and no destructor. So a replacement can be
seen only from a later call. Under a lock that is already held, these are all the ways in which a step leaves SQLite:

| Way out | Why it does not serve |
|---|---|
| The trace, the progress handler, the authorizer | They are what was replaced. |
| The VFS's clock | It is read only for a bit that `sqlite3_trace_v2` overwrites. |
| `xLock`, file controls | `sqlite3BtreeBeginTrans` returns at once if it has the lock. `SQLITE_FCNTL_TRACE` needs a build option. |
| Journals, and the update, commit and pre-update hooks, triggers, a virtual table's savepoint | A write that matches no row reaches none for certain, and its count is an answer. |
| `xRead`, `xFetch` | The first is for a page that is not cached. The second is never for the first page, nor for a writer's cursor. |
| The page cache's methods, the mutex, the allocator | `sqlite3_config` takes them only before SQLite is initialised, which `import sqlite3` or any earlier connection does. A mutex cannot fail. `OP_ReadCookie` and a backup of no pages do not even use the cache. |

So a kept `PRAGMA user_version` calls nothing, and only reads a field that SQLite holds for as long as the lock. Nothing can refuse it.

A write can be stopped without a call only by state that we have left beforehand, and a step checks three kinds. An interrupt is checked
before the trace, so we could not lift it for a good statement. Expiry ends in the authorizer. The third is `query_only`.

A backup whose source has its lock asks it for each page, and for nothing else. So it is seen only if SQLite believes in a second page.

| Built | What it closed | What it broke |
|---|---|---|
| `query_only` in place of expiry, lifted by the trace | The prepared write, and F53's `RETURNING` | A transaction's second blob could not be opened for writing, since no callback comes before that. An authorizer that denies pragmas kept the connection read-only. Both are ordinary programs. |
| Showing an empty database with two pages | The backup | `page_count` gave 2 for a new database. After any read, `page_size` and `auto_vacuum` were silently ignored. |

Unpinning pages with `ROLLBACK TO` was not built. SQLite opens no savepoint beside an unfinished write, and a blob's next write would
pin them again with no call after it.

## Closed by the engine

The rest of this page is about the guard, which [one gate](../sql-engine.md) has replaced. The program holds no handle of SQLite's, so it can replace no callback, and every call ends in the gate whether or not SQLite has called the file.

**Tests.** `a_replaced_instance_answers_no_call_in_any_state` and `a_backup_of_a_database_without_pages_is_confirmed`, in `crates/sqlite/tests/sealed/fencing.rs`.
