# Where sealed SQLite spends its time

This is about releases 0.2 to 0.4. Their storage stays, and [one gate](sql-engine.md) has replaced their guard.

## The problem

Once every call was guarded, bulk loads took 1.23 to 1.43 times plain SQLite's time, against a target of 1.25. A one-row commit took 1.51 to 1.55 puts, against 1.5. And 64 connections'
closures reached 6.9 to 8.5 times one connection's rate on large data, and 4.4 from Python, against 10. No fix was allowed to change what is confirmed or refused, or when.

Except where it says otherwise, this page was measured from Rust on a machine with up to twice as many busy threads as cores, with the versions taking turns. Profiles are from `perf` at 10 kHz.

## Bulk loads

Three loads of 400,000 rows gave 10,800 samples on a plain file, and 17,200 on the sealed database's calling thread, although its disk writes are on another. The largest differences were:

| Work | Samples |
|---|---|
| The guard's callbacks, for each row | 1,700 |
| The clock, which SQLite reads twice for each statement whose end is traced | 1,600 |
| Copying, allocating and erasing pages | 1,500 |
| Searching the store for each new block's place | 1,300 |
| Hashing and encrypting | 650 |

The search was the surprise. The store compares the first eight bytes of keys without touching its pages, but all of a database's keys share those. So each step of a search missed the cache twice.

| Version, each on top of the last | 10,000 rows, ms | 400,000 rows, ms | Verdict |
|---|---|---|---|
| Plain SQLite | 6.9 | 220 | |
| Sealed, as it was | 13.1 | 306 | |
| Try a recent page and the last page before searching | 13.5 | 282 | Kept |
| Move a page into the transaction, and give SQLite the time as an integer | 12.2 | 281 | Kept |
| Read the kernel's coarse clock | 11.6 | 271 | Dropped: `datetime('now')` would lag behind the program's own clock by a tick |

These are the fastest of 15 and of 5 runs, since the medians moved by a third with the machine's load. Later a write's values were freed as the store took each one, which was not timed alone.

Sealing the blocks that are sent ahead on another thread would take about a fifth of the samples off the caller. It was not built, because a full or fenced volume would then refuse a later row than it does now.

## A one-row commit

A commit of 2.41 ms was a confirmation of 0.51, a put of 1.62 and 0.28 of its own. That thread used 282 µs of CPU time, where a put and a get together use 103. Its profile showed SQLite's parser, though the statement was prepared once.
The guard explains a single write only if other connections could share its sync, but it counted its own pending confirmation as such a connection.

| Version, each on top of the last | Commit, ms | Times a put | CPU µs |
|---|---|---|---|
| As it was | 2.41 | 1.49 | 282 |
| The fixes for loads | 2.40 | 1.47 | 266 |
| Check the callbacks while the confirmation is in flight | 2.37 | 1.47 | 280 |
| Explain nothing on a lone connection | 2.36 | 1.44 | 237 |

All are kept. Two round trips and one sync are 1.32 puts here, and more where a sync is faster, so that ratio says as much about the disk as about the code.

## Closures

Closures run one at a time, so their rate is set by the time under the write lock. On 100,000 rows of 1.5 kB, the store's search was the largest part of that outside the kernel.

| Search | µs of it in each closure |
|---|---|
| Binary | 76 |
| A recent page first | 82, since rows are picked at random |
| Also count on from that page, as blocks have consecutive numbers and a page each | 29 |

A guess is checked against the pages on both sides, so a wrong one costs only time. Alone, a lookup among 40,000 blocks fell from 2,135 to 468 ns. Among 100 to a million small keys it went from between 290 and 1,739 ns to between 288 and 1,686, and lost at most 47.
Keeping more of each page's first key beside its pointer was not tried: it would enlarge the list that every split shifts, and would still fail for a long name.

For one row of 50 kB, copying and erasing led instead. SQLite writes all thirteen of the row's pages, and each was copied before it was found unchanged. It is now compared first, which was not timed alone.

Later, `is_unacked` led the profile for that row. A closure waits for no ack, yet for each unacked page it looked the page up, asked for the process's id and took the volume's lock again. It now does none of that, and checks its callbacks before it queues for the lock.

### Python

Closures on a connection each used 645 µs of CPU time apiece, against 205 when one thread ran them all. The rest is spent waiting for and handing over the GIL and the write lock.

| Version | A second | CPU µs | Verdict |
|---|---|---|---|
| As it was | 2,776 | 645 | |
| Queue on a Python lock, and so never wait inside SQLite | 3,280 | 415 | Dropped: the busy timeout would not hold, and 18% is far from the target |
| One thread runs the waiting closures of all connections | 4,859 | 206 | Dropped: `sqlite3` refuses a connection on another thread unless told otherwise, and sharing one connection already offers this |

## What it came to

These figures are from a quiet machine, as were those before. The two sets were taken on different occasions, and single runs differ by a tenth, so only the larger changes mean much.
The third of the three runs of loads and commits was disturbed by the machine's host, and is counted all the same. The connections' bursts were cut from 0.5 to 0.35 s.

| | Before | After | Target |
|---|---|---|---|
| 750 rows of 64 KiB | 1.15 to 1.30 | 0.92 to 1.10 | Met |
| 400,000 rows, from C and Python | 1.23 to 1.24 | 1.20 to 1.21 | Met |
| 400,000 rows, from Rust | 1.40 | 1.39 (1.29, 1.39 and 1.54) | Missed |
| 10,000 rows | 1.37 to 1.43 | 1.30 to 1.47 | Missed |
| A one-row commit | 1.51 to 1.55 | 1.47 to 1.52 | Met in four cases of six |
| Closures on 100,000 rows, from Rust and C | 7.8 and 7.2 | 9.5 and 8.3 | Missed |
| Their p99 | 10 and 11 | 10 and 15 | Missed from C |
| Closures on one row of 50 kB, from Rust and C | 8.5 and 6.9 | 7.9 and 7.9 | Missed |
| Python's closures | 4.2 to 4.5 | 4.2 to 4.4 | Missed |

So the fixes helped where pages are the work. The gain for small rows from Rust that the busy machine showed was not confirmed. Those rows pay for the guard's callbacks and the clock, which every row must pass.

[Today's figures](earlier-figures.md#sqlite) for connections came after closures stopped looking up unacked pages, on a machine with 30 to 70 busy threads. Closures on large data reached 15 times or more from Rust, and 10.9 or more from C.
C's p99 on 100,000 rows was then 8.7 to 11.8. Its rise to 15 did not come back, and was never traced. A single p99 moved by a factor of three between those runs.
Loads and commits were timed there too, and ranged from 0.68 to 1.58 and from 1.05 to 1.71. That says little, so the manual keeps the quiet machine's figures for them.
A last profile of a load put a fifth of its samples in the guard's callbacks and the clock, with no part above 7%.
