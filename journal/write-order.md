# The order of a write, and of a boot

## The problem

A write has to reach two places that fail apart: the host's disk and the mesh. A crash can fall between them. Refusing
to boot is always safe, so the hard part is to never refuse after an *honest* crash.

## Options

Times are medians of `cargo bench -p tallyguard --bench one_volume -- blocking`, on 20 cores of a shared machine. A confirmed
read makes the same trip to the mesh as a write and skips the local sync, so it shows what an overlap could reach.

| Order | A write takes | After a power cut | Verdict |
|---|---|---|---|
| Advance, then sync | the same as the chosen order | The head names a record that the disk lost. The volume never boots again | Rejected |
| Both at once | 0.59, 0.84, 0.77 ms in three runs | The same, whenever the mesh wins the race | Rejected |
| Both at once, and accept a disk one record behind | the same | Boots, but a host can drop the last *acked* write and call it a crash | Rejected: a rollback |
| **Sync, then advance** | 0.80, 1.12, 1.02 ms | The disk may be ahead of the head, and the excess is ignored | Chosen |

So safety costs about 0.25 ms. The overlap is kept as a planted bug, and the power-cut test must catch it.

The cost is paid once for each batch. One append is outstanding at a time, and all that arrives meanwhile becomes the next record.
Advances overlap with later syncs, up to 16 unanswered. One volume so takes 500,000 writes a second at a median of 1.4 to 2.0 ms,
about the same as at 50,000.

Filling the log with zeros ahead of the data was expected to halve the sync. On this disk (ext4 with no journal) it took the median from
0.23, 0.21, 0.24 ms to 0.14, 0.17, 0.17 ms, and end to end the gain was lost in the noise. It is kept, since a journalling file system has more to skip;
that was not measured.

## Finding the head on the disk

A claim moves the mesh's counter and leaves its digest. After a claim that never wrote, the counter names no record, and the directory may
hold several instances' unacked tails, all of which hang from the true head or from earlier points.

| Option | Why not |
|---|---|
| Search every file for the digest | Reads all that a host puts there, and cannot tell an old disk from a damaged one |
| Write a record at each boot | A crash before it is acked leaves the same problem, and a boot that only reads would make every backup stale |
| Keep a second counter in the mesh | 8 more bytes in each record and frame |
| **Put the record's counter in the digest** | Chosen. 192 bits of keyed hash are left, and the mesh knew the counter already |

Counters are never shared between instances, so files are named by their first counter and the head's file is the last one at or before it.

## Details that took thought

- **Writes past the window wait; they do not fail.** The hottest volume at Keyhold's load fills 16,384 counters in 1.5 s. Later writes are
  applied in memory and queued unsealed, up to 64 MiB. No counter leaves the enclave before its record is sealed.
- **One rule ends every call**: its last write is acked, and a request made after it began was answered with this instance as the owner. Writes
  do not need the second half, but with it calls end in order, and the state machine keeps two marks instead of a list of calls.
- **A refusal needs a second look.** An owner in the same directory can remove files between the head and the listing. The first version retried while the head
  moved and gave the last refusal after 16 tries, which could be a false alarm. Now a refusal stands only if the listing held still
  round it, and a boot that runs out of tries is `unavailable`.
- **The boot's timeout first counted the time spent reading the disk.** The first large boot took 5 s of the 10 allowed, so a slower disk would have made an honest volume unbootable.
- **A block's length is stored with its complement.** Otherwise one flipped bit in a length reads as a cut file, and tampering is reported as `stale`.

## Do the tests notice?

Seven defences were removed one at a time: the sync at boot, waiting for the ack before removing files, the window, the second look, each launch's own salts,
waiting for an import, and ignoring late answers during a claim. The tests caught six. The last one survived, and now has a test that catches it.
