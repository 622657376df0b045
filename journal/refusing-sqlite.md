# How a SQLite call is refused

This is about releases 0.2 to 0.4. Their storage stays, and [one gate](sql-engine.md) has replaced their guard.

## The problem

Release 0.2 confirmed a transaction at its lock, and later queries from the trace callback, which called `sqlite3_interrupt` if that failed. Reproducers on real processes showed what that does:

- The flag sticks while any statement is open, so `ROLLBACK` failed too, and the next `COMMIT` saved half a transfer.
- The flag is cleared when a statement is prepared again, and the second run is not traced. A fenced instance answered.
- Interrupting a write rolls back its whole transaction, while the error said "try again".
- Blobs, backups, temporary tables, and the count, error or function of a write were never confirmed.

## What was tried

The commit "Try stalling and wrappers in place of refusing a SQLite call" holds the second and third.

| Mechanism | What it did | Verdict |
|---|---|---|
| The trace decides; the progress handler or the file refuses | Passed all four reproducers, and a fence and a timeout at each call of `bindings/tests/sqlite/steps.txt` from three languages | Chosen |
| No confirmation fails: it stalls until the mesh answers, and ends the process once fenced | Gave no stale row and no half transaction, in ten lines. But with the mesh frozen a call with a timeout of 2 s had not returned after 60 s, and a fenced program died before it could say so or wipe its keys. It needs the same callbacks to see each call. | Kept only where SQLite drops the error |
| A wrapper in each language, tried in Python over 0.2's VFS | Passed the four reproducers through `volume.connect`. The three that read failed again once the connection came from `sqlite3.connect(uri)`, as Django's and SQLAlchemy's do. C and `rusqlite` have no class to wrap. | Removed |

## What SQLite's source showed

Each point was read in 3.40.1 and 3.55. Both versions run the step test.

- With an interval of 1, the progress handler runs at the `Goto` that ends a statement's prologue, before any row is touched, and again before every return. Its refusal hits that one call. After the statement has halted, it changes the result and nothing else.
- Stopping a write that way still rolls back the transaction. But `OP_Transaction` fails a write under `query_only` with an ordinary error, and that pragma takes effect when it is prepared. So a refused write leaves its transaction untouched. The price is SQLite's message, "attempt to write a readonly database".
- After a rollback by SQLite, Python's `commit()` and `rollback()` do nothing, and its next write opens a new transaction. So "rolled back" is not enough: the guard opens an empty transaction that refuses everything until it is ended, as PostgreSQL does. It does not after a failed `COMMIT`, which callers take to have ended the transaction.
- A blob is a statement with no text. The trace sees its row, and only the progress handler sees that it found none.
- **A backup beside an open cursor makes no call at all** if its pages are cached, and the cursor pins them. We first thought of emptying the cache, which cannot drop pinned pages. With any `mmap_size`, though, the pager calls `xFetch` before it looks in its cache, for every page but the first. Ours maps nothing, and confirms when the second page is fetched outside a step. A database of one page, which has no table, escapes that.
- `sqlite3_serialize` in 3.40 fills a page that it cannot read with zeros and reports success.
- Before it says "no such table", SQLite checks its schema and drops any error. The step test found that: an instance without a mesh denied a table that existed. The cause is now given for that error too. Inside a transaction that has its lock, preparing still answers from the snapshot's schema, as no callback comes first.
- The progress handler cannot be read back, so the guard runs `SELECT 1` and sees whether it answers. The trace can: the deprecated `sqlite3_trace` returns the former context. That replaced a probe and a comparison of running statements, which had missed a write beside an unfinished query.

## `RETURNING` outside `BEGIN`

Its rows come before its commit. We looked for a way to commit at the first row: `sqlite3_db_cacheflush` skips pinned pages, and the first page is always pinned. So Rust and C still refuse it, now at the row, which also catches a statement that was prepared again.
Python's driver steps past a row before it returns that row, so a single row is safe there, and that is all that Django needs. If the cursor is dropped unread the commit's error is dropped too, so that commit stalls or ends the process.

## Bulk loads

Confirming every write would make a load of 400,000 rows wait for 400,000 round trips. We first confirmed a later insert only if it did not simply succeed. That was wrong: success tells a fenced instance that a key is not in the table.

| Rule for later inserts | Verdict |
|---|---|
| None is confirmed if the bytecode checks no key. The first has told the last rowid, and the others follow from it. | Kept |
| None is confirmed if the table holds only the row that the first has put there | Kept. Counting several rows fails, since two that replace each other hide a stored one. |
| None is confirmed while keys ascend past the largest stored one | Not built: success still tells of the stored keys, and a list of used nonces looks just so. |
| `REPLACE` is never confirmed, as it always succeeds | Not built: a pre-update hook sees the replaced row. |

An insert is examined when the next one starts. Before, `EXPLAIN` ran ahead of the lock, on a schema that another connection could have changed.

## Temporary and attached databases

A backup of one runs no statement and takes no lock. SQLite leaves its file closed until the cache spills, and so never asks it for a page. Before any write, the guard now opens that file itself, through `SQLITE_FCNTL_FILE_POINTER`, and gives it an `mmap_size`. The backup then shows as one of the sealed database does.
A `:memory:` database must have no file, which SQLite asserts, so attaching one is refused and `temp_store` is ignored.

A commit in doubt used to lose its changes to temporary tables, since SQLite rolls those back when the file fails it. Such a commit lands unless the instance ends. So the file now reports success, and the progress handler fails the call afterwards.

## Both callbacks replaced

A write that needs no new lock then calls nothing of ours while its pages are cached, since only cursors that read use `xFetch`. So the cache is emptied after each statement that holds the write lock or has temporary tables, other than a load's later rows.
That cannot drop pages that an open query holds, nor those of a blob, a backup or a load. Keeping `query_only` on between statements would cover them all, but a blob is opened for writing with no callback before its lock, so that would always fail.

The authorizer is a third callback, and now refuses a write that is prepared afterwards. Expiring every statement would send the others through it too. But the one call that does so and spares open queries sets the authorizer, which may be the program's.
Python's own connections run a statement after each replacement, so there the remaining callback sees it. The manual states what is left.

## Names and randomness

A URI's path now starts with `tallyguard:sealed/`. A path with a missing directory would not have been enough, since the host can create the directory, or a link that hides the name. So the default VFS is amended to refuse such a path.
SQLite seeds its generator again from the default VFS after the first plain file is opened, so seeding it once was not enough either. That VFS now has the enclave's randomness for good.
