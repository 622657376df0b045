# One gate above SQLite

## The problem

Releases 0.2 to 0.4 put a VFS under the program's own SQLite, and [guessed from below](refusing-sqlite.md) what the program was doing: from a trace, a progress handler, an authorizer and the thread.
That gave 116 of the 417 bugs that were found in release 0.3 and its fixes. Some could not be closed at all, since SQLite answers some calls without calling anything of ours (A22, H51, J04), and nothing shows for
whom a thread or a coroutine works (M14, L07). The fixes also made a load of 10,000 rows take 2,080 ms where a plain file takes 7, and left 64 connections as slow as one.

## The decision

The engine owns a private SQLite, which exports no symbol and has no layer for the operating system. No handle escapes, each statement runs to its end inside one call, and each call leaves through one gate:
a read of the volume, made *after* the statements have run. Writes land in order, so that read covers every commit that the call could have seen. A commit's own ack serves if nothing ran after it.

| Rejected | Why |
|---|---|
| A library with SQLite's own C API | Open statements, causes kept by the thread, and slow loads would all come back. |
| Confirming once for each transaction | In the prototype a fenced instance answered 12 of 16 calls. |
| A lease | The host owns the clock. |
| Optimistic writers | Frameworks do not repeat a conflicting transaction. |
| Confirming before the lock, then waiting only for commits whose blocks were read | It raised `BEGIN` with one write from 680 commits a second to 4,800. But with an ack withheld, a query of the changed table stalled while another table's answered. So a host learns which table a guess has written, and can drop that commit. |

The price is that a statement runs before it is confirmed. The host sees how many blocks it changes, even on a fenced instance. That is the manual's second duty.

## What the prototype got wrong

A second reading found that the prototype lost writes in several ways. Each has one cause: it inferred the transaction's state from SQLite, after the fact.

- It classed a statement by SQLite's authorizer, which runs only if the statement can be prepared. So the flags of a failed gate showed whether a table existed. The engine reads the text itself (`text.rs`), and keeps its own
  list of savepoints (`nesting.rs`). After a failed gate it replays the call's text on that list, so even `in_transaction` shows nothing of where a script stopped.
- When SQLite rolled back by itself, later statements committed one by one. The program's transaction now outlasts SQLite's.
- A closure whose `COMMIT` broke a deferred constraint stayed open, and later writes joined it.
- A full backlog was reported at once. Only a write that matched a row meets it.

`ROLLBACK` can itself fail, for lack of memory or for an interrupt, which cost the guard two mechanisms. Since the engine compiles SQLite, it calls the routine that SQLite uses after a fatal error, which cannot fail.
For the same reason the sample `sql` lost its emulation of `changes()`: the engine sets the count.

## Traps in SQLite

- A progress handler's result is also asked for *after* a statement has committed, and turns its success into `SQLITE_INTERRUPT`. So ours returns 0, and calls `sqlite3_interrupt` on the statement's own thread.
- A write with `RETURNING` that is reset at one of its rows commits. A result that is too large must therefore refuse the commit first.
- `SELECT` can write, through FTS3's `optimize()`. It is in doubt if it has.
- With `SQLITE_OS_OTHER` the mutexes do nothing, unless one brings one's own.
- `SQLITE_DEFAULT_MEMSTATUS=0`, which the prototype had, silently turns `hard_heap_limit` off. It stays on.

SQLite's source comes from `libsqlite3-sys`, which names its folder only if it compiles its own copy too. Nothing links that copy, but a first build pays for it.

## Speed

### Loads

The first build missed the target of 1.5 times a plain file for `stage` and closures. This is the calling thread's CPU time for 10,000 rows, in ms, with a mesh in memory on a loaded machine. Each figure is the range
of three runs that took turns, and a plain file took 5.3 to 6.5.

| Version | `execute_many` | `stage` | A closure |
|---|---|---|---|
| The first | 7.1 to 7.7 | 12.3 to 12.6 | 12.4 to 13.4 |
| No system call for each row, and fewer allocations and atomics | 6.7 to 7.9 | 7.4 to 8.5 | 8.2 to 8.5 |

The largest part was `getpid`, with which every call looked for a `fork`: about 17% of the profile. A flag that `pthread_atfork` sets now comes first. The smaller changes were not timed alone.

### The sample `sql`

The design refuses futures inside a transaction, because a `COMMIT` in flight could overtake an error. So the first port took a round trip for each piped request of a transaction, where release 0.4 had shared them.
`run_together` now runs the requests that have already arrived behind one gate. A client that pipes a `COMMIT` has not waited for the errors anyway. These are medians of five runs in turn, in ms, on a loaded machine.

| Piped requests | Release 0.4 | Now |
|---|---|---|
| 10,000 inserts in one transaction | 112 (75 to 126) | 69 (67 to 93) |
| 2,000 transactions of two inserts | 218 (189 to 261) | 248 (199 to 290) |
| 10,000 lone inserts | 592 (549 to 731) | 383 (339 to 393) |

That port also answered `BEGIN` and `ROLLBACK` without the mesh, as the library does. The sample promises more: any success vouches for the earlier writes. An independent check saw a write in doubt, then a
successful `BEGIN`, and then the write lost. So `run_together` gates every outcome.

### Against release 0.4

Commit 20524f29 took turns with cda02ae three times, on 32 idle cores, with `scripts/bench-bindings --only targets`. These are Rust's rows. [The manual](earlier-figures.md#through-each-interface) has the current ones.

| | Release 0.4 | Engine | Target |
|---|---|---|---|
| 10,000 rows, times a plain file | Hundreds, without a closure | 1.31 to 1.39 in the median, 1.61 at worst | 1.5 |
| One write, times a put | 1.8 | 1.05 | No slower |
| One query, times a get | 1.13 | 1.07 | No slower |
| 64 connections, commits a second | 700 lone, 7,400 in closures | 9,000 to 10,800, or 11 to 14.7 times one connection | 15 times |

One thread that cycles over 64 connections needs 25 µs of CPU time for each commit. With a thread for each connection a commit held the lock for about 100 µs, so most of that is the hand-over.
