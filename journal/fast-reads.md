# Reads of a large volume, from many callers

## The problem

Eight threads that read uneven keys from a volume of 1 GB got an eighth of plain SQLite's rate. The target was a half, at 10 GB, with every byte still checked and every read still confirmed.
[The first account](segments.md#first-figures) blamed the hand-over of each miss to a pool of threads.

## The roofline

These are estimates, from the rates of each part. A miss reads a block of 4 KiB, and at 10 GB often an index block too, since the indexes take 145 MB. From the kernel's cache, a block costs about 1.2 µs to read, 1.4 to hash, 0.6 to decrypt
and 0.3 to allocate and wipe. By Zipf's law a third to a half of the reads miss. So a read needs 2 to 4 µs, and eight threads could do two million a second. A confirmation can be shared by any number of reads.
Plain SQLite takes 8 µs a read on the same machine.

Two costs of a virtual machine matter more than any of those. To put a thread to sleep and wake it takes 15 to 30 µs, and a load that misses the processor's caches about a quarter of one.

## What each change gained

These are reads a second from [the `rivals` example](../lab/bench/examples/rivals/main.rs), at 1 GB of 100-byte values, on 16 cores of an otherwise quiet machine. Each row adds to those above it.

| Change | Key-value | Sealed SQL |
|---|---|---|
| Before | 123,000, 207,000, 95,000 | 48,000, at 500 MB on a busy machine |
| A miss reads the kernel's cache on the caller's thread, with `RWF_NOWAIT` | 97,000, 96,000, 134,000 | |
| Reads join a snapshot, and take the volume's lock neither to begin nor to end. The cache's locks are shared. | 441,000, 486,000, 463,000 | 270,000, 236,000, 301,000 |
| The cache keeps answers, and filters and indexes are searched under its lock | 487,000, under `perf` | 315,000 |
| The table has a filter. Blocks end past 4 KiB. The cache spins before it sleeps. SQL keeps a file's header between commits. | 621,000 | 395,000 |
| Plain SQLite | 988,000, 938,000 | |

The fourth row had two more runs, of 44,000 and 255,000 beside SQLite's 439,000 and 808,000, while the machine's host withheld 43 and 8 s. A read that waits for another thread suffers more from that than SQLite does.
The changes of the last row were not timed apart. In the profile before them, searching the table took 13%, sleeping 15%, and hashing 7 to 16%, by the processor.

**The first guess was wrong.** Taking the pool away gained nothing by itself. Two fifths of the time went to sleeping on the volume's lock and waking from it, and the pool had merely spread that over more threads.
The change stays, since a hand-over would now be most of a miss's cost.

## What we chose

| Question | Options | Why |
|---|---|---|
| How a read gets its snapshot and its ticket | A shorter hold on the lock; a window that closes at each request; **an offer that lasts until the next write or tick, and a published serial** | Each answer from the mesh sends the next request, so a window would close at every answer. [The rule](../crates/program/sdk/src/driver/joining.rs) is that the serial is published before its request leaves. |
| When a read's request leaves | At once, up to 16 unanswered; at most two unanswered; **at once if none is out, and otherwise with the next answer or when a caller waits** | Under the first, each of a burst's first 16 reads paid for a request. The second would cost concurrent callers a second round trip. |
| What the cache keeps for a hot key | Its block; its entry, by segment; its entry, checked against newer runs; **its entry, until the next spill** | A block holds 35 keys, of which one is hot. The second still searches every filter. The third could revive a deleted key through one mistake about merges. Answers get a quarter of the cache, since hits grow only with the logarithm. |
| A block's length | At most 4 KiB; **just over** | BLAKE3 hashes four chunks of 1 KiB at once, and fewer one by one. The blocks had 4,014 bytes, and the indexes 3,700. |
| Open segments | 256; **a quarter of the process's limit** | A sorted load of 10 GB leaves more files than that, and a read of any other opened it under a lock. |
| Neighbouring keys, for SQL's scans and the mount | A cursor; **`get_many`, which reads a group's span if a third of it is wanted** | A cursor reads every run, and the hidden entries too. Only a span has a hash that a store's answer can be checked against. SQL's scan went from 2.3 to 3.1 million rows a second. |
| Misses that cross a link to a store | A thread for each; callbacks on the link's thread; **four threads, each of which runs up to 64 lookups again and again, and fetches together what they lack** | See below. Callbacks would decrypt on the thread that carries acks. |

## With three copies

A miss took about 500 µs, and many callers together got only 13,000 reads a second, against 180,000 with one copy. Half of the processor's time went to sleeping and waking. Each block passed from the
caller to the pool, the store's shell, its reader, its shell again, the link's thread, the pool and the caller. Requests that leave together share most of those wake-ups, in the store too.

On a busy machine, with real-time priority and a cache of 8 MiB, reading together took eight threads from 18,000 and 20,000 reads a second to 48,000 and 50,000. With a store frozen they got 47,000.
On a quiet machine, with the usual cache, they went from 13,000 to 51,000.
Callers that block, as all of SQL's do, still read one block at a time.

A scan in pages of 1,000 keys never reached a span, since each page began a new walk, which read the rest of its first group block by block. A walk now changes to spans after eight blocks, reads
up to 1.5 MiB of them together, and leaves the last ones in the cache for the next page. A whole scan gained nothing from that on one machine, at 2.5 million keys a second before and after.

## At 10 GB

**At first the target was missed.** Key-value reads ran at 356,000 and 389,000 a second, and sealed SQL's at 229,000, beside plain SQLite's 984,000. That is 0.36 to 0.40 of its rate, and 0.23. Random updates ran at 449,000 and 520,000 beside its 34,000.
The four engines shared one disk, and had 190 s each. That was too short for redb both times, on the two cores that it was given, and for both SQL engines the first time.

SQLite lost nothing from 1 GB to 10 GB, since its inner pages are small and it checks nothing. We lost two fifths, and guessed that the indexes no longer fit the cache.

**That was the smaller half of it.** A scale model of 2 GB, with a cache of 26 MiB, showed over two reads of the disk for each miss. The oldest run is written with no filters. But a sorted load moves each spill's
segments down unchanged, so nearly all keys lay behind filters, which took as much room as the indexes and never said no.

These are for each `get` of one reader of eight, in two phases of 100,000. The machine was crowded, so the counts are sound and the times rough. Each row adds to those above it.

| Change | Blocks read | CPU, µs |
|---|---|---|
| Before | 1.13, 1.11 | 19.5, 18.3 |
| The last segment that could have the key is searched without its filter | 0.85, 0.83 | 18.0, 17.6 |
| A block that gave one answer is kept only when it is read again | 0.74, 0.73 | 14.3, 14.0 |
| An index's cache lines are loaded together before it is searched | 0.77, 0.76 | 13.8, 13.2 |

We tried the second change first, and alone it gave 1.07 blocks and 16 to 18 µs. It is off with copies, where a second read costs a round trip. The first makes an absent key cost an index and a block where it
cost a filter, as it always did in the oldest run. The last cannot change the count, so that difference shows how much runs vary, and its gain is within the noise. Blocks of 8 KiB were not tried.

With all three changes, one run at 10 GB on a quiet machine met the target. The three engines ran at once on one disk, with ten cores each. The example now loads in batches of 2 MB, which lets redb finish.

| Records a second | Updates | Reads, first 2 s | The next 2 s | Peak, MiB |
|---|---|---|---|---|
| Key-value | 198,000 | 564,000 | 637,000 | 381 |
| Plain SQLite | 2,400 | 801,000 | 983,000 | 142 |
| redb | 15,000 | 400,000 | 406,000 | 299 |

That is 0.70 and 0.65 of SQLite's rate, or 0.57 of its earlier run's. The first two engines' 4 s of updates probably met redb's load on the disk. By itself, `one_volume` updated 430,000 a second for 160 s.
The old code was not run beside the new, and sealed SQL was not run again.

## Long values in flight

With values of 1 MiB and 256 gets in flight, the process peaked at 516 and 534 MiB. Each answer was copied as soon as it was found, beside the cache's own block. A get of over 16 KiB now shares
that block until its caller takes the value, and the same work peaked at 372 MiB. Gets of different cold values still hold one block each.

## The interfaces with longer values

These are from `scripts/bench-large 200 LENGTH --milliseconds 500`, in records a second. Each is one run on a crowded machine, so only gaps of several times mean anything. With one copy, most of
the 200 MB fit the cache.

| | 10 KB: one caller | Many | Scan | Load | 1 MiB: one caller | Many | Scan | Load |
|---|---|---|---|---|---|---|---|---|
| Key-value, Rust | 2,500 | 63,000 | 98,000 | 11,000 | 650 | 2,500 | 1,300 | 81 |
| C | 1,400 | 52,000 | 58,000 | 6,900 | 400 | 1,400 | 360 | 74 |
| Python | 1,700 | 6,200 | 46,000 | 8,900 | 330 | 480 | 220 | 79 |
| `asyncio` | 1,600 | 26,000 | 40,000 | 6,600 | 240 | 870 | 210 | 75 |
| `kv` | 1,600 | 19,000 | | 14,000 | 84 | 150 | | 84 |
| Rust, with three copies | 1,800 | 27,000 | 40,000 | 4,700 | 150 | 210 | 230 | 32 |
| Sealed SQL, Rust | 2,200 | 120,000 | 87,000 | 14,000 | 160 | 350 | 520 | 40 |
| C | 2,400 | 25,000 | 72,000 | 12,000 | 140 | 380 | 510 | 76 |
| Python | 1,600 | 6,800 | 62,000 | 9,700 | 200 | 400 | 480 | 97 |
| `asyncio` | 1,200 | 4,600 | 42,000 | 9,800 | 180 | 380 | 360 | 95 |
| `sql` | 920 | 21,000 | | 6,300 | 120 | 210 | | 110 |
| Rust, with three copies | 940 | 4,200 | 16,000 | 5,300 | 85 | 130 | 150 | 43 |
| `asyncio`, with three copies | 400 | 1,500 | 7,300 | 4,600 | 58 | 100 | **1** | 48 |
| Plain SQLite, Rust | 74,000 | 86,000 | 110,000 | 13,000 | 1,800 | 4,200 | 1,500 | 79 |
| Python | 55,000 | 34,000 | 34,000 | 7,000 | 900 | 520 | 460 | 71 |

The worst gap was that scan, which was [a bug](bugs/Z341-a-stream-took-2000-long-rows-at-once.md) and is fixed. Apart from a lone caller's wait for the mesh, the worst that is left is **SQL's reads from many callers
with three copies**, at a twentieth to a thirtieth of plain SQLite's rate. We took no profile. Each page is a block by itself, and a blocking caller fetches one at a time. With one copy, SQL's rows of 1 MiB are read at a twelfth of its rate.

No enclave passed 437 MiB, which `kv` took with three copies. With 600 MB of 10 KB values and three copies, the key-value interfaces peaked at 279 to 374 MiB. They were not timed at 10 GB.

## What is left

- Sealed SQL's point queries stay under half of plain SQLite's rate. Each page that SQLite's own cache of 2 MiB lacks is a search of the runs.
- Values of 1 MiB are read at a third to a half of SQLite's rate, and scanned at a fifth to two fifths. One core hashes and decrypts 1.5 GB a second, and a scan uses one.
- A lone caller waits for the mesh at each read, and so gets a twentieth of SQLite's rate. So does each thread in Python, and SQL under `asyncio` also changes threads twice.
- A store opens the file for each block, and reads it on another thread.
