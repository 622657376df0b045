# Segments, and reading them outside the lock

## The problem

A volume lived in memory, and ended at 256 MiB. A PIN vault filled at 2.2 million accounts. The files of a larger one must still be checked against
the head byte for byte, a write must stay one append and one advance, and a read of the disk must hold up no ack. Programs already had calls that
cannot fail and that lend their bytes, and those had to keep working.

## What we chose

Immutable sealed segments lie in sorted runs beneath the table. [The format](../crates/program/sdk/src/format/volume-format.md#segments) has the bytes. A prototype had
compared that with redb on sealed pages, which wrote each small record 53 times, and with two LSM crates. None of those could run in the simulator or tie its files to the head.

| Question | Options | Why |
|---|---|---|
| A segment's key | Read the salt from its header; **keep the salt in the list of runs** | One ciphertext can open under two keys, as [Z90](bugs/Z90-a-standby-opened-records-under-another-header.md) showed. No reader looks at the header. |
| Merges and scans over stores | A request for each block; a call for unchecked ranges; **a second pointer, to all the data of a group** | A span of 256 KiB is then just a block with a hash. The disk needs no second call, and can still choose a sound copy. The writer hashes the data once more. |
| Filters of at most 4 KiB | End the group when its filter is full; **cut the filter into shards, chosen by the key's hash** | With 12-byte records the first gives a segment of 64 MiB a root of about 150 KB, and the second half that. |
| Roots | In the cache; **kept with their segment** | Every read needs one, so all threads would meet at one lock. They take about a 2,000th of the data. |
| Which runs to merge | A tier stored with each run; **any neighbours whose sum is 3.5 times the largest** | A restart in mid-merge leaves runs of odd sizes, which tiers would strand. A model of the worst case writes each byte at most 9 times at 10 GB and 11 times at 100 GB, the log included, with at most 13 and 18 runs. |
| A snapshot of the table | Clone the list of pages; **two levels of shared lists** | The first touches a count for each 4 KiB of the table, under the lock. The second is one count, and the next write copies about 500 pointers. |
| What `View::get` lends | Pin its block; **a copy of the entry** | Pinned blocks hold dead entries too, so one scan of a volume that 0.6 could hold might have passed the limit of 320 MiB. A copy counts only what the closure was given. |
| A read that fails in a closure | Return an error where the call can; **fail the whole call, whatever the closure does** | A C body that ignored the error would see no value, and a limiter would take that for a fresh account. |
| Reads in closures | Take the turn, as first designed; **a snapshot** | Misses then run in parallel, and hold up no writer. Only transactions take the turn. |
| Small volumes | One path for all; **closures stay under the lock until the first spill** | They pay for no turn, cache or thread. |
| When a failed read is reported | With the call's own confirmation; **with one that is asked for after the failure** | The first confirmation overlaps the read. A successor can claim and remove the file in between, and the alarm would be false. |
| A range deletion | Edit the list of runs; **none** | The list is logged with whichever record comes next, so it must never change the contents. Blind deletions read nothing, and their count triggers merges. |

## First figures

These are single runs of [the `rivals` example](../lab/bench/examples/rivals/main.rs), in records a second. **They show only orders of magnitude.** The four engines ran at the same
time on one disk, and the machine had 2 to 6 times as many busy threads as cores. That harms most whatever hands work between threads, as our confirmed reads do. Eight threads read,
32 keys at a time, for 2 s from a cold cache. The mesh was in memory.

| | Key-value | Sealed SQL | Plain SQLite | redb |
|---|---|---|---|---|
| **1 GB of 100-byte values** |
| Sorted load | 348,000 | 342,000 | 219,000 | 187,000 |
| Random updates | 198,000 | 13,000 | 17,000 | 12,000 |
| Uneven reads | 48,000 | 35,000 | 396,000 | 234,000 |
| Scan | 7,900,000 | 2,100,000 | 5,500,000 | 3,800,000 |
| Peak memory, MiB | 326 | 330 | 139 | 260 |
| **100 MB of 100-byte values** |
| Random updates | 125,000 | 12,000 | 15,000 | 15,000 |
| Uneven reads | 175,000 | 109,000 | 323,000 | 784,000 |
| **1 GB of 1 MiB values** |
| Sorted load | 97 | 81 | 59 | 123 |
| Random updates | 87 | 189 | 312 | 136 |
| Uneven reads | 1,700 | 790 | 8,000 | 6,900 |
| Peak memory, MiB | 528 | 599 | 140 | 300 |

The last row includes up to 256 MiB of answers that the readers had in flight, which the other two engines never hold. **Reads were the worst gap,** at an eighth of SQLite's where the
target is a half. [They have their own page](fast-reads.md).

## What went wrong

- A caller that cannot wait, such as the mount, was told of only two kinds of refusal. So a volume that was making room seemed to have passed a limit. The reason's own type now decides.
- A full volume refused a write that shrinks a value, since it knew no lengths on the disk. A transaction now compares its writes with what it has read.
- A test that filled a volume until it was refused went on to fill the machine's memory.

## What is left

- A transaction's miss blocks its thread, which under `asyncio` is the event loop. Its body runs at the call and only once, so it cannot be run again after a fetch. `prefetch` avoids the wait.
- A read from a local disk that hangs has no timeout.
- The oldest run has no filters, so the first look for an absent key reads one block.
