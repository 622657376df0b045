# Checking the interfaces

An independent check of sealed SQLite, of the transactions and scans of C and Python, and of failed syncs, by a reader who wrote none of them.
It looked for other cases of the faults that release 0.2 had.

## Method

- The VFS, the Python package, the C library's queue and transactions, and the SDK's changes since 0.2 were read against the manual.
- About fifty short programs ran in real enclaves on a `dev` mesh. Most were fenced, or cut off from the mesh, just before one call. One also ran on Python 3.13.
- One Python program ran 64 callers at once: `transact` from threads and from `asyncio` with cancellation, reads, SQL closures on their own and on a shared connection, single
  statements, `RETURNING`, `BEGIN` and queries. It was crashed, taken over, and paused while a clone booted. The leader was killed and paused, and the whole mesh frozen.
  Every call was recorded with its times, and each write had its own id.
- That record was checked against the final volume: each result was stored, no write that failed without doubt had landed, no answer was older than one that had ended before it began,
  no body ran twice, and transfers kept their total. It held for 102,816 calls through 20 faults before the fixes, and for 108,540 through 20 after the last.

As in earlier checks, load found nothing. Every fault came from reading.

## Found and fixed

| Fault | Fix |
|---|---|
| **With Python 3.12's `autocommit=True`, a SQL closure gave its result and committed nothing.** It relied on `with connection`, which does nothing in that mode. A limiter got its attempt back at the next boot. | It runs `COMMIT` itself. |
| **A closure could save half of itself**, in every language. `with db:` and `executescript` commit. A body that caught the error of `OR ROLLBACK` or of a trigger's `RAISE(ROLLBACK)` went on in a new transaction, and in Python succeeded with a credit and no debit. | The closure's own `BEGIN`, `COMMIT` and `ROLLBACK` end in a comment that the guard knows. Any other end fails the transaction. A check after the body could only have reported the damage. |
| **A fenced instance read any row through a load.** Only the first insert was examined, so a later one could call a function of the program's that ran a query. | Inserts belong to one load only if they name the same functions and operators. |
| **A fenced instance read any row after `set_trace_callback`**, if a query was unfinished. | The first page that is used after a row makes the guard look for a new statement. Probing there each time made a scan through an index four times slower. Comparing the list of running statements first left 1.4 times, or 1.7 with 120 statements prepared, in one noisy run. |
| **SQLAlchemy 2.1 opened another database.** It decodes `%` in a URL, and SQLite does so again, so the name `a%41` opened `aA`. | A URI escapes with `~`, which neither decodes, and escapes the dots of `.` and `..` too. |
| A write to a temporary table that had read an unacked commit could fail as "did nothing" after it was committed. | It waits before it reads. |
| A failed Python closure left its cursors in a reference cycle, so its connection said "database is locked" until the collector ran. | The cycle is broken. |
| An `async` SQL closure ran outside its transaction. | It is refused, as for keys. |
| The package could not be imported from an archive on conda's Python, which has no `os.memfd_create`. | It calls the C library's. This has no test, since the tests have no such Python. |

## Found and left

A load's conflicts, a backup of `temp`, and replaced callbacks were left at first, and [closed later](refusing-sqlite.md#bulk-loads). One point stands, and the manual states it:

- `executemany` and scripts are many statements. An error speaks of the one that failed, so repeating the whole call repeats the earlier ones.

## The changed tests

Each fault test of the SDK, SQLite and the bindings that changed since 0.2 was read beside the one it replaced, and none is weaker. Those that changed their expectation
follow a change of design: a connection goes on after a commit in doubt, a reader holds up no writer, and a connection whose callbacks are replaced is refused outright.

## Not reached

Failed syncs were read, and the reproducer of the lost volume was run, but no real disk was made to fail. [That was done later](failed-syncs.md#on-a-real-disk).
C and Rust ran under faults only in the project's own tests with 64 callers. No rate was measured again. A backup or a serialization was not fenced at each of its pages.

## The second check

Another reader took the changes since: loads, temporary databases, updates in place, `executemany`, markers, batches and checkpoints, the pinning of manifests, halt orders and `dev --recover`.

- 442 calls from Python each met a frozen mesh, and each a takeover. They used upserts, triggers, views, FTS, R*Tree, savepoints, foreign keys, pragmas, blobs, backups and dumps, alone and beside an open query.
  A second program of 59 steps ran through the step test in all three languages.
- 64 callers in 22 styles, with Django and SQLAlchemy among them, were recorded and checked as above: 331,455 calls through 16 faults. Limiters in Rust, C and Python, on another schema, took 830,742 calls through 16 more.
  After the last change to the interfaces, both were repeated, with 1,011,060 calls through 32 faults.
- `dev --recover` was killed 24 times at random moments, after eight power cuts under load. No acked row was lost, and the old disk stayed `stale`.

Load again found nothing. Each fault was guessed from the code, and then shown on real processes.

| Fault | Fix |
|---|---|
| **A byte order mark hid a statement's kind.** A closure committed half of itself, and a backup of an attached database was not confirmed. | The guard skips what SQLite's tokenizer skips. |
| **An open query showed a commit that was in doubt**, if a closure or `executemany` on its connection had made it. | Its later rows wait for that ack. |
| **A blob or a backup beside a full-text query missed an acked commit.** The guard could not tell the program's blobs from FTS's, and let all of them through. | `sqlite3_expanded_sql` gives a comment only inside two steps, which tells them apart. |
| `executemany` of 60,000 rows outside a transaction was `unavailable` on a healthy mesh, with 18,508 stored. Its commits had outrun the disk. | A body that withholds waits for an ack after each 4 MiB. |

A write that is prepared after both callbacks are gone is [now refused](refusing-sqlite.md#both-callbacks-replaced). One changed test had become weaker, since a `DELETE` ended the load that it meant to continue, and it is mended.
The simulator rightly spares a node whose clock went back: that keeps a halt order alive only for a node that its host could kill.
