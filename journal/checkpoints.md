# Checkpoints, and booting a full volume

## The problem

A log grows for ever, so the state must be written out and the old files removed. That must be safe at every crash point and when an old
instance wakes in its successor's directory. It may delay no write by over 50 ms, even at 256 MiB, and a boot should take at most twice the time to
read and decrypt the files.

Figures are from `cargo bench -p tallyguard --bench one_volume`, on 20 cores of a busy shared machine.

## Tying a checkpoint to the chain

If a checkpoint is itself a record of the chain, writes wait behind 256 MiB. So it is a side file, and the question is why a boot should believe it.

**The first answer was wrong.** In format 1 the file only said, under the volume's key, "this is the state at digest D". The argument was that only an instance
that held that state seals such a file. It passed every test, since no test had the key. A [reading against the design](rule-audit.md), by a model that did not write the code, found the hole: a release below the floor, or one
signed by a retired key, still gets the sealing key from a platform. It could seal any old state under the head's digest, and the mended release would boot on it. Floors exist to end just that.

In format 2 a record carries the checkpoint's *hash*, a hash of D and of every block, and a boot believes a checkpoint only if it meets that record on the way to
the head. `tests/volume/forgery.rs` forges files with the true key. Format 1 is refused, because reading it would keep the hole open.

- **The snapshot is of the state before a write, not after.** The record with the hash is then always in the new log, which a boot replays anyway.
- **A small state is hashed in the very record that starts its checkpoint.** So its counters have no gaps, and the head never moves unless the program writes.
- **A large one is hashed piece by piece**, and its hash rides on a later write. If none is waiting, an empty one is made: waiting for the program would let
  each short-lived launch leave 256 MiB behind.
- **Removal waits for that record's ack**, and for the file's sync. From then on every head descends from it, so whoever needs the older files
  can use the checkpoint instead, whenever the removal happens.
- **It cannot reach a successor's files.** The list holds what was there before this instance's claim and what it made itself, and only what sorts before the checkpoint.
- **A boot removed nothing, at first.** A half-written checkpoint's paused writer could wake, finish the unlinked file, and
  remove the logs that the successor booted from. [Crash loops](#crash-loops-and-full-disks) showed what that caution costs.

Files can vanish while the head stands still, so a failed boot looks again at the listing too.

## The snapshot

| Option | Verdict |
|---|---|
| Copy a `BTreeMap` under the lock | Not built: merely faulting in 256 MiB takes over 100 ms here |
| A persistent tree, with an allocation for each entry | Not built: a million allocations at boot, and the memory of 120,000 volumes |
| **Sorted entries packed in 4 KiB pages, copied on write** | Chosen. A snapshot clones 65,000 pointers, and a checkpoint is the pages end to end |

With 50,000 writes a second to a full volume, the longest wait through a checkpoint was 43, 31 and 33 ms in format 1, and 33, 48 and 45 ms in format 2. The guess was the snapshot. But a volume of 4,000 large values
shows the same 30 ms, and a bare sync loop stalls for 26 to 31 ms while two 256 MiB files are unlinked on this disk, which is mounted with `discard`. So the
margin belongs to the file system. A slower one could pass 50 ms; smaller files would be the cure.

## How often

"When the log outgrows the live data and 32 KiB" made a small, hot volume checkpoint every few syncs, and each costs the log a new file and a sync of the
directory. It now also waits for 256 records, or 8 MiB.

| Rule | p50 at 200,000 writes/s | p99 at 50,000 writes/s |
|---|---|---|
| Bytes alone | 1.87, 1.90, 1.94 ms | 3.9, 6.8, 5.3 ms |
| **Bytes and records** | 1.32, 1.35, 1.81 ms | 3.6, 3.9, 11.5 ms |

The median gains. The tail is mostly the machine's noise; only some of these runs were alternated.

## Replaying the log

The first boot of a million 256-byte values with a nearly full log took 21 times as long as reading and decrypting it. Each entry cost 5 µs, waiting on one
cache miss after another. Seconds for a boot from the page cache, where reading and decrypting takes about 0.2; the last three rows ran alternately:

| Replay | 219 MiB of log | About 14 MiB of log | Commit |
|---|---|---|---|
| One entry at a time | 5.4 (one run) | 0.61 (27 MiB) | before b28bbff |
| **Sort all, and rebuild the pages in one pass** | 0.67, 0.67, 0.76 | 0.33, 0.39, 0.33 | b28bbff, kept |
| Sort all, and change the pages in place | 1.29, 1.04, 1.20 | 0.24, 0.33, 0.29 | d5c426a, removed |
| The same, 64 MiB at a time | 1.03, 0.97, 1.30 | 0.29, 0.32, 0.26 | not kept |

In place was the shorter code, and was expected to win because the profile was full of page faults. It lost on long logs, and dropping overwritten entries first did not help (1.26 s for 254 MiB).

In three runs of format 2, which also hashes the checkpoint, the target is met from a cold cache (0.6 to 1.4 times). From a warm one it is borderline with a short log (1.2 to 2.3), and
**missed with a long log**: 2.8, 3.7 and 5.3 times with small values, and 0.8 to 2.5 with 64 KiB values. Keeping the log to a quarter of the data should come near it, but each byte would be written five times instead of twice, to save 0.3 s of a boot. That was not built.
The benchmark's keys differ in their first eight bytes, which the sort uses; keys with a long common prefix will boot more slowly.

### Memory

A boot of small entries took 3.6 times the live data. The sort's index had 40 bytes for each entry and a scratch copy, and a whole log waited beside the store. The index now has 16 bytes and is sorted in place, and entries are merged whenever they
take half of the store's memory. That was expected to give 1.5 times the entries' size, and gave 2.2. The rest was the allocator: a boot ran on two disk threads in turn, and each built its pages in an arena from which the other freed. With one thread for each lane it is 1.2 to 1.4.

For 240 MB in four million keys, three alternating boots took 1.55 to 1.58 s and 600 MiB before, and 1.13 to 1.44 s and 350 MiB after. With values of 1,000 bytes they took 0.66 to 0.87 s and 509 MiB, and then 0.68 to 0.91 s and 329 MiB.

## Crash loops and full disks

In release 0.1 only a finished checkpoint removed anything. A 200 MiB volume whose launches each died during a checkpoint held 2,500 MiB after 50 launches, and on a full disk each launch
filled whatever room had been added. It also removed files by name, so a volume that was started in another's directory deleted the other's only log.

| Option | Verdict |
|---|---|
| Remove every unfinished checkpoint at boot | Unsafe while its hash may be on the chain: the paused writer can still finish it and remove the logs |
| Lock the directory | A successor must be able to take over from a paused instance that holds the lock |
| **Record the hash only once the file is whole** | Chosen. A checkpoint that the chain does not name can never be acked once its writer is fenced, so the successor may remove it |

A small checkpoint is still recorded at once, to spare an empty write. ([That lost volumes](failed-syncs.md), until its advance waited for its sync.) Logs could still grow without end if no checkpoint ever finished, so writes now
wait for the checkpoint once the other files hold twice the live data. A file is removed only if its header opens with the volume's key.

With the same crash loop, the directory held between 200 and 251 MiB at every tenth of 60 launches. With 40 MiB of live data on a 100 MiB disk, checkpoints fail for lack of room, each launch still boots, reads and
deletes, and the directory stays at 64 MiB. At 120 MiB the next launch finishes its checkpoint and leaves 39 MiB.
