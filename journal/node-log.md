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
