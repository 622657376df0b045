# Sealed SQL from C

**The problem.** Release 0.4 sealed a program's own SQLite from below. It kept what a call had done in thread-locals, and asked programs to declare that they had no
coroutines. A `longjmp` out of a body made later commits return with no ack (M12), and a fiber that changed threads stored a wrong count (L07). C now calls
the engine in `crates/sqlite`, and this page is about the shape of those calls.

| Choice | Taken | Rejected, and why |
|---|---|---|
| A closure | Two calls with a handle between them: `tg_sql_begin`, then `tg_sql_commit` or `tg_sql_abort`. | A callback, as in Rust and Python. A jump would cross the library's frames, and Rust's compiler may keep a thread-local's address across it. |
| A body's error | `tg_sql_end` takes the body's code, aborts, and returns that code only if the mesh vouches for it. | Only `tg_sql_abort`. The natural `abort(tx); return code;` tells a fenced instance's caller that a key exists. So its result must be used too. |
| Handles | One type for a connection and a `tx`. | Two types would have the compiler catch a mix-up, but double every function. A mix-up is safe: a call on the connection is busy, and ending a connection is refused. |
| A lost `tx` | Closing its connection rolls it back. | A timeout. The host owns the clock, and a slow closure is no fault. |
| Statements | By their text, with an array of values. The engine keeps them prepared. | Prepare, bind and step. With rows copied out there is nothing left for a statement's handle to hold. |
| Values | A flat struct that converts nothing. | A union, whose wrong member reads as a pointer. |
| Errors | Four new codes, and SQLite's extended code in `tg_error`. | A second call for the cause, which needs a thread-local. |
| An aggregate's state | The library gives zeroed bytes, and calls `finish` once for each group even after a failure. | A constructor and a destructor: two more callbacks for the same effect. |

`tg_error` grew, and symbols went, so the soname is `libtallyguard.so.1`. `tallyguard_sqlite.h` stays only as an `#error` that names the new calls.

## The tests

`test_steps.py` used to take its right answers from each worker on a plain database. No worker can open one now, so Python's own `sqlite3` gives them, for all three
languages. `speedtest1` runs unchanged through macros that turn its calls into `tg_sql`'s, and its hash equals that of the system's SQLite on a file.

Two failures of `PRAGMA integrity_check` looked like lost pages, and were SQLite's own. Both repeat on plain files, and the engine [now mends both](bugs/K107-an-image-lacked-fts-words.md):

- An image that is serialized inside a transaction lacks the terms that FTS5 has yet to write, so its index is malformed.
- A connection that has checked an FTS5 table reports a wrong checksum if another has written to it since. That was seen with SQLite 3.55.

## Speed

20524f29 ran in turn with release 0.4 (cda02ae), three times each, on 32 cores with five nodes. The host withheld 0.1, 19 and 1.7 s of CPU from 0.4's runs, and
26, 1.5 and 0.1 s from the new ones. A put took anything from 1.1 to 3.2 ms, so the ratios say more than the rates. Each cell lists its three runs.

| | Release 0.4 | The engine |
|---|---|---|
| Rust, 10,000 rows in `BEGIN` (now by `execute_many`), times a plain file | 479, 702, 449 | 1.61, 1.26, 1.33 |
| C | 340, 769, 364 | 0.93, 0.83, 0.78 |
| Python | 281, 371, 321 | 0.65, 0.63, 0.74 |
| Rust, 64 connections' lone writes a second | 724, 470, 460 | 9,554, 7,476, 9,308 |
| Times one connection | 1.6, 2.1, 2.2 | 11.4, 14.7, 13.1 |
| Rust, closures a second | 7,384, 5,128, 5,020 | 9,084, 7,278, 9,104 |
| Times one connection | 11.0, 13.2, 15.2 | 11.7, 14.2, 12.0 |
| C, lone writes, times one connection | 1.8, 1.9, 1.9 | 12.7, 14.4, 12.9 |
| C, closures | 11.2, 13.7, 14.0 | 11.2, 13.6, 10.8 |
| Python, lone writes | 1.7, 2.1, 2.4 | 11.9, 15.9, 11.3 |
| Python, closures | 3.3, 3.5, 3.5 | 7.0, 7.9, 6.4 |
| The same with `greenlet` loaded | 1.6, 2.2, 2.6 | 8.0, 7.9, 6.4 |
| C, one write, times a put | 1.71, 1.79, 1.81 | 1.07, 1.08, 1.06 |
| C, a query of one row, times a get | 1.09, 1.10, 1.11 | 1.08, 1.09, 1.07 |
| Django, 64 threads' lone updates a second | 674, 278, 550 | 884, 468, 1,742 |
| Django, `atomic` | 582, 204, 408 | 390, 304, 680 |
| SQLAlchemy, `AUTOCOMMIT` | 738, 282, 556 | 2,024, 976, 3,772 |
| SQLAlchemy, `begin` | 700, 312, 510 | 472, 326, 832 |
| `asyncio`, 64 tasks' key-value transactions a second | 21,656, 10,150, 19,272 | 14,848, 19,408, 24,174 |

## What bounds 64 connections

The target from Rust and C was 15 times one connection, and that missed it. The first guess was the disk, since each commit logs two pages. But key-value
transactions of 8 KiB reached 15,300 a second, and on tmpfs SQL *fell* to 6,800. So the bound is the time under the write lock, and the waking of threads within it.
These are lone writes and closures a second, from Rust. Each row is the median of alternate bursts against its own base.

| Change | Base | With it | Kept |
|---|---|---|---|
| No `getpid` check and no memory statistics in SQLite, only to see their cost | 9,500 and 9,400 | 10,000 and 10,100 | No. The check guards against `fork`. |
| A writer is woken three turns early, not one | 8,800 and 8,500 | 10,000 and 9,700 | Yes |
| That, and every user of the volume's lock spins before it sleeps | 8,800 and 8,500 | 11,900 and 10,600 | No. It was not measured with many volumes. |
| That, with only SQL's reads and commits spinning | 10,200 and 9,600 | 12,200 and 11,200 | Yes |

The last is 15.1 and 14.3 times one connection. But one connection made 810 and 785 a second in those runs, and 875 and 835 in the base's, by which the ratios are 14.0 and 13.5.
The ranges for one connection overlap, and the row before showed no such loss. So the target is about reached for lone writes, and not for closures. On two cores the change makes no
difference beyond the noise. C and Python were not timed again.

8d6a7335 tried other numbers of turns, with no spinning on the volume's lock. These are Rust's lone writes a second from 64 connections, in three runs from which the host
withheld 2, 22 and 19 s of CPU. One connection made 772, 592 and 592. Nearly all of the gain has come by three turns, and spinning between yields adds nothing.

| Turns early | 1 | 2 | 3 | 4 | 8 |
|---|---|---|---|---|---|
| Thousands a second | 9.8, 8.4, 9.2 | 10.9, 9.3, 10.6 | 11.4, 9.5, 11.3 | 11.8, 9.8, 11.4 | 11.8, 9.6, 11.7 |

Not tried: sending the disk its work after the write lock is freed, and keeping SQLite's change counter out of the stored first page, which would halve the bytes. Key-value
transactions of 4 KiB reach 18,600 a second.
