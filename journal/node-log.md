# The layout of a node's log

## The problem

Every ack waits for this log's sync, so it must be as quick as the disk allows. Its only reader is a recovery, which gets the files from
hosts that may have cut, mixed or forged them. And it must not grow.

## The sync

Five files at once, 16 KiB a write, three runs on a shared machine's ext4.

| How the space is got | p50 µs | CPU µs a sync |
|---|---|---|
| Appending | 597, 482, 501 | 83, 115, 122 |
| `fallocate` | 415, 383, 412 | 71, 60, 71 |
| Written with zeros before | 258, 259, 280 | 59, 49, 46 |
| **The same, with direct I/O** | 261, 229, 247 | 35, 37, 35 |
| The same, with `O_DSYNC` in place of the sync call | 246, 253, 233 | 33, 31, 32 |

`fallocate` was expected to do. It does not, because the first write to each block still changes the file's metadata. Zeros double what the disk
writes, so a spent segment is renamed and used again; its old frames do not open under the new name's key. Direct I/O was kept for its CPU time.
`O_DSYNC` was within the noise and was left out. Frames fill whole 4 KiB blocks, which direct I/O needs and which keeps a torn write away
from earlier frames. An idle cell so writes 4 KiB for a 100-byte record.

## Checkpoints were the tail

All five nodes checkpoint at about the same moment, so a majority does not hide it. The first version synced each 256 KiB step, on the
guess that short queues would protect the log's syncs. Each of those syncs is a flush that the log's own must wait behind.
At 400,000 writes a second, nodes only, on a quiet machine:

| Checkpoints and zeros are written | p99 ms | p99.9 ms |
|---|---|---|
| In steps, each synced | 3.8, 4.1, 3.6 | 6.8, 7.5, 5.6 |
| **In steps with a 0.5 ms pause, synced once** | 3.2, 4.1, 2.9 | 4.7, 5.7, 4.1 |

## What a reader can be made to believe

| Option | Why |
|---|---|
| Nonces from the offset in each file | Rejected: a segment with its end cut off, followed by the next, would read as a log with a hole. |
| A hash chain through the frames | Sound, but it hashes every byte a second time. |
| **One frame number through all segments, as the nonce** | A frame opens only at its place in the order, for free. It is safe because a member is one launch, and never writes a number twice. |

A length in the clear would let a file choose an allocation, so the length is sealed by itself. A snapshot from the leader replaces the log, and
an older checkpoint that a host has kept must not run on into what follows; skipping one frame number there prevents it.

The first names held only the member id. A node founded by mistake in a used directory would then have deleted another identity's logs
as its predecessors'. Names now carry the lineage, the generation and the cell.

## One sync and two copies

Release 0.4 wrote a frame, synced it, wrote a trailer and synced again, so that damage to the last frame would not pass for a torn write (A08). That cost every write a
second sync, and it only reported the damage. At 100,000 writes a second the released 0.3 had a p50 of 2.8 to 3.2 ms, and 0.4 of 3.7 to 4.1. In ten more pairs of runs their median p99s
were 4.3 and 6.0 ms, and one and three of those runs had a stall of tens or hundreds of milliseconds, whose cause is not known. From level 5 a small frame is written twice in one write, and each block is sealed by itself.

Which spoilt blocks lose a last frame of six blocks in silence, and what a group's write and sync took (median µs of three runs on a busy virtual machine):

| Layout | Fatal pairs | Shortest fatal burst | 4 KiB | 24 KiB | 128 KiB |
|---|---|---|---|---|---|
| Once, as in 0.3 | Any one block | 1 | 84 | 99 | 164 |
| Once, and then a trailer | 6 | 2 | 175 | 193 | 269 |
| Once, with a parity block | 21 | 2 | | | |
| Twice, sealed whole | 36 | 2 | | | |
| **Twice, sealed by block** | 6 | 7 | 88 | 119 | 243 |

A frame of over 32 KiB is written once, and an empty frame after it does a trailer's job. With a sync at most every 0.85 ms, that keeps doubled frames under 80 MB a second.
One dropped write now takes both copies, so an empty frame also follows 20 ms after the last records, and other logs keep marks.

These choices were made while building it.

| Choice | Instead of | Why |
|---|---|---|
| The change to blocks is one frame, which 0.4 opens and refuses | A new run from a whole checkpoint | All nodes reach the level at once, and would all stand still for as long as a large state takes to write. |
| A run's checkpoint comes first, and a `.starting` file excuses its missing segments | Segments first, and then the checkpoint | A full disk has room for segments only once the checkpoint has replaced the old ones. A failed checkpoint can also come back whole after a power cut, so its segments could not be deleted either. |
| That excuse is a file which goes away | A block that is added to the checkpoint later | An interrupted copy can lose a block, but no fault makes a file. |
| Both ends of a segment are sealed | Its head alone | A copy that was given its size and then interrupted has a good head, and zeros where the last frames were. |
| Only the last two segments must be whole | All of them | Frames that follow on prove the earlier ones. |
| The copies differ in one byte | One buffer, given twice to `pwritev` | A disk that stores equal blocks once would undo the second copy. Copying 24 KiB takes under a microsecond, and the blocks are sealed only once. |
| The length is sealed in each block | Counts in the clear, as associated data | The reader needs only the nonce in the clear. It has no use for the number of copies. |
| The log's real size also brings a checkpoint | Twice the room | Disks were sized by 0.4's manual. And twice would not have done: a lone write counted as 2 KiB, and now takes 16 with its empty frame, or 64 on large sectors. |
| An idle disk is still probed with zeros | An empty frame each second | That would fill 700 MB a day. |

### The search

A first model, in Python, had frames, segments and checkpoints, and found no fault in 4.7 million disks. It lacked failed syncs, recycled segments, large frames and halts. Those are
where the real code has its corners, so it was not extended but replaced. `crates/node/src/log/tests/model` runs the real writer, threads and all, with segments of eight blocks,
and records the directory at each sync and vote. It then gives the real reader every subset of the unsynced changes, with the lost blocks old or garbage, and each of those with any one fault.
Bugs are planted in that record, so the product has no switches for them. It finds all ten.

With every order of three jobs, and each sync of a long script failing in turn, it judged 72,000 power cuts and 5.3 million disks in about five minutes
(`LOG_SEARCH_DEEPER=1`). The tests take every order of two.

It found nothing in the new layout. It found this in 0.4's: each frame is written over the trailer of the one before, so a power cut then, and one spoilt block, lose an acked
frame in silence. The older test had torn only a write's first sector or all the rest, and never left garbage. Nothing can be done for logs that exist.
Its one other alarm was its own: it stopped recording syncs a moment before it stopped recording steps.

### A whole cell, on limited disks

Do doubled frames lose where a disk limits bytes or operations? `lab/bench/limited-disks.py` holds each node to a rate. b3fe5a79 (trailers) and 5e945bf2 (blocks) differ only in the log,
and ran in turn, three times each, on one quiet machine of 32 cores with five nodes and the fleet. No call failed. The last three rows have 1,500,000 records, and
in their 15 s a node is killed and rejoins from an empty disk.

| Writes a second | Limit | p50 ms, trailers | Blocks | p99 ms, trailers | Blocks |
|---|---|---|---|---|---|
| 100 | None | 2.0, 1.7, 2.0 | 1.5, 1.4, 1.4 | 3.2, 2.7, 4.6 | 2.6, 3.8, 2.1 |
| 100,000 | None | 3.6, 3.3, 3.6 | 2.7, 3.0, 2.8 | 5.7, 5.8, 7.1 | 4.4, 9.0, 4.9 |
| 100,000 | 3,000 operations | 5.2, 5.3, 5.3 | 3.0, 3.0, 3.0 | 41, 44, 42 | 17, 10, 21 |
| 400,000 | None | 7.5, 6.6, 7.9 | 6.0, 8.2, 7.1 | 88, 83, 83 | 77, 83, 81 |
| 400,000 | 125 MB | 7.9, 6.2, 7.8 | 5.9, 10.5, 6.5 | 75, 75, 79 | 73, 97, 77 |
| 400,000 | 3,000 operations | 9.5, 8.1, 10.1 | 6.0, 11.1, 5.8 | 63, 52, 54 | 77, 106, 74 |

The machine's host withheld 39 s of CPU from the second run of blocks, and 3 to 11 s from the others. The fleet's calls were late by a p99 of 10 to 11 ms in that run's last two rows,
by 1.6 to 3.9 ms elsewhere at 400,000, and by 1.3 ms at most at the lower rates.

- **The gain is clear up to 100,000,** at 0.3 to 0.9 ms, and over 2 ms where operations are limited. At 400,000 it is within the noise unless they are.
- **125 MB a second did not bind either layout.** Over a run at 400,000 a node wrote 1,180 to 1,350 MB against 1,020 to 1,040, in 49,000 to 56,000 operations against 69,000 to 79,000. So the parity
  block, which is weaker, was not built. Higher rates were not timed. Frames are then too large to be doubled, and cost what they did with trailers.
- **A rejoin at 125 MB a second is slower:** 2.2, 2.4 and 2.2 s against 2.1, 2.0 and 2.1. The joiner now fills two segments before its first vote.
- **The last row's p99 is worse.** It is what blocks have with no limit, while trailers did better with the limit than without. That was not traced. Every p99 at 400,000 is probably the rejoin's.
- **Blocks still reach 3,000 operations at 100,000 writes a second,** since the kernel counts a flush as one, and frames of one block are not paced. A disk that needs no flush would not.
- CPU for each write rose from 31 to 34 µs to 34 to 35 at 100,000, with more syncs and so more rounds, and stayed at 21 to 22 µs at 400,000.
