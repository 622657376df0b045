# The store: a copy that is kept with no key

## The problem

A store must say that it holds a state only when it does, repair itself from peers that may lie, and delete files that nobody tells it to.
It cannot open a record. It serves some 600 volumes at Keyhold, and the benchmark runs 500 stores in one process.
[Its design](../crates/host/store-core/src/design.md) has the rules. This page has the choices.

## What we chose

| Question | Options | Why |
|---|---|---|
| The protocol between stores | Its own; **a store dials a peer as any caller does** | Two enums cover every link, and a boot and a mending read through the same code. |
| Appends after a gap | Write them past the hole, and hash them later; **hold them in memory** | A log is then always contiguous, and no restart meets a hole. The owner's window bounds the memory. If it drops the link, the fetch goes on, and the next gap is smaller. |
| Where a peer's bytes of a log go | In place, after the checked part; **into a draft** | After a restart, a store cannot tell a peer's junk from records that it has vouched for. Starting again in place would let a hostile peer overwrite those. The draft costs a second write. |
| What a fetch aims at | The owner's newest record; **the head, and whatever an awaited record lists** | Every peer that is whole has the head, and the same path serves an idle volume. |
| A failed or changed disk | Repair each case; **end the volume's links, and open it as after a restart** | One path, which every restart tests. Ending the links makes the owner forget its receipts. |
| Open files | Keep them; **open one for each operation** | A write to a deleted file succeeds, and would earn a receipt. |
| Where hashing runs | On the disk's threads; **in the core** | The simulator then runs all of it. A piece of 1 MiB holds the thread for about a millisecond, and a beat has 500. |
| A head that a busy owner has passed | Read the log again; keep the last N records; **keep five seconds of them** | An idle volume then holds one record, and a busy one what it needs. |
| Who may make a store leave | Any three homes; **homes that span two zones of every known group** | A leaked signing key and one zone could otherwise sign a group of their own, and have the honest copies erased. |

## What went wrong

The seeded runs in `store-core/tests` found the first two, tests on real processes the next three, and reading the last.

| Fault | Cause | Now |
|---|---|---|
| One flipped byte froze a store for good | A rotten counter in a dead or unacked record looked like proof of a lost write, and no mending replaces such a record. | A record is evidence only if it calls an earlier record acked, within the window. |
| A disk that was put back under a running store kept dead files | The store looked only for the files that it knew. | Any other file opens the volume afresh. |
| A changed `manifests` file stayed changed | The look only opened it. | It is compared. |
| Spares undid a freeze, and the volume booted old | We took the witness for a property of the volume, but each store has only its own. A spare had none, and copied the lost head from frozen homes. | A frozen store tells no peer where a head is, and only a home vouches for an empty volume. |
| `volume copies` said 3 while every copy was damaged | A restart took segments on their names, for up to a week. | See below. |
| A resent record could never be vouched for | A power cut can leave zeros in a record that still parses. The store skipped the resent bytes as a repeat. | They are written again, unless the head needs them, and the log is read afresh. Our first fix kept its old index, and the fuzz target caught it believing in bytes that it had overwritten. |

For the segments, hashing all of them at each start would have been simplest. At 200 MB/s that is 80 minutes for a terabyte, in which no other zone
may be restarted. So the store notes each segment's inode and change time when it has hashed it, and hashes only those that differ. Rot that changes neither is still left to
readers and the weekly hashing.

## What it costs

These are from a quiet machine of 32 cores with ext4 on a virtual disk, with the two commits run in turn. The third run of each reached our limit of a minute
before it had timed all its appends.

`cargo bench -p tallyguard-store --bench appends` times a synced append of 330 bytes. Filling a log with zeros ahead of its data gains about a tenth for one volume, where
the SDK had found a half. For many volumes the gain is within the noise.

| | No zeros (e67a3a3f) | Zeros (7f9b9f3f) |
|---|---|---|
| One volume: p50, µs | 250, 254 | 237, 210 |
| One volume: p99, µs | 401, 369 | 363, 349 |
| 32 volumes: appends a second | 23,500, 28,000 | 24,100, 28,800, 25,700 |

`cargo bench -p tallyguard-store-core --bench many_stores` runs 498 cores and 10,000 volumes on one thread, with the fleet's queue and shelves. At 7f9b9f3f a write to three
stores took 29, 29 and 32 µs, and a beat to six took 14, 14 and 16. So 100,000 writes a second and their beats need about three and a half cores. It held 1,160 MiB
beyond the files' bytes, which includes the slack of the shelves' buffers. We suspect that most of the time is cache misses, since each
input walks all of a volume's rules, but have not profiled it.

One run on a busy machine, with a debug build and files in memory, mended a wiped copy of 480 MiB in 2.0 s. That store's memory peaked at 55 MiB.

## What is left

- A store's freeze ends once the head's counter passes its evidence. If two zones have lost the evidence and the volume is written again, the third deletes the lost writes.
- A fetch has one piece outstanding, so between zones one volume mends at 512 KiB for each round trip and sync. Sixteen volumes mend at once.
- The unacked tail of an earlier owner's log is not charged to the quota, and not cut off either. It goes with the next checkpoint.
