# Volume format 4: files that can be checked with no key

## The problem

Copies on other hosts need a *store* on each, which holds no volume's key. It must know that its copy is whole, repair it from a peer,
and delete old files without being told to. Under version 3 it could do none of these. The digest was a keyed hash of plaintext, and
the counters, a log's start and a checkpoint's hash were all encrypted. Segments, for large volumes, need a list of files under the head too.

## What we chose

The digest is a hash of the stored bytes with no secret. Each record has a clear part, and each log's first record lists every other
file. [The format](../crates/program/sdk/src/format/volume-format.md) has the bytes, and `crates/layout` reads them.

| Question | Options | Why |
|---|---|---|
| A closed log's hash in an inventory | BLAKE3 of its bytes, as first designed; **the digest of its last record** | The first hashes every record twice, and keeps a hasher of 1.9 KB for each volume, where a whole idle volume takes 6.2 KiB. A store would also need that hash at each record's end, since a successor may cut the log at any. The digest covers the same bytes, and is known already. `FileCheck` hides the difference. |
| Binding a digest to its volume and log | Hash both names with each record; **derive BLAKE3's key from them** | The key is public, and costs a record nothing. |
| The clear part's size | 20 bytes with `acked` whole; **16, with its distance from the counter** | It is one block of GHASH, and a record is a byte shorter than in version 3. |
| The scanner's call | `feed(bytes) -> Result<Vec<_>>`; **one record at a time, from a slice that it advances** | A log ends in zeros or a torn record. The first form loses the good records of the piece that holds that end, and its result grows with the input. |
| How a boot finds its files | From the last inventory; **by walking back through the headers, as before** | The last inventory is known only after the last log has been read, and that must be applied last. The walk reads each file once, serves every version, and still gets past a damaged checkpoint. The inventory's part is to prove the checkpoint. |
| When a replaced log is dead | Below the mark, as first designed; **also before the checkpoint of the head's log** | The mark is at most the last ack. So a log whose first write was the last ack stayed until the next inventory, which an idle volume never writes, and it can hold 64 MiB. |
| News for the disk | An `Output`; **`Instance::next_news`, which the driver calls under its lock** | Outputs are carried out after the lock is released, so one thread's ack could overtake another's claim. |
| A volume with segments or a group | Ignore the fields; **refuse it** | Otherwise this code would boot a later release's volume on part of its data. |

A checkpoint of version 4 shows which release wrote it, so a launch need no longer replace a small one. We left that rule in, because it also
keeps a small volume at two files.

## What it changes for safety

- **Guessing.** Every hash in the clear is of ciphertext under a random salt. Version 3's hash of a checkpoint is unkeyed and of plaintext,
  so listing an old checkpoint by it would have let a host test a guess of the whole state. Old files are hashed again as they are read instead.
- **Forging.** A retired release had the chain key as well as the file keys, so the key never protected the state. It is now stricter:
  the true entries, sealed again under another salt, no longer boot.
- **The witness and `mesh_behind`.** The records past the head are under no digest, and their counters are now in the clear. The tag covers
  those, and a boot believes none before it has checked the tag. A store cannot, so it may give its `Witness` only what came from an owner.
- **`stale`, `forked` and `corrupt`.** A boot checks the tag before it compares digests, so each disk gets the verdict that it got before. With
  no key, damage cannot be told from a fork.
- **Standbys and `volume verify`** use the same reader as a boot. Those of 0.6 refuse the first file of version 4, so standbys are upgraded first.
- **The host** learns digests, which were in its requests already. No command is taken for knowing one.
- **A full disk.** Each launch that deletes there adds a log, which lists all those before it. From about the 90th such launch a log takes two blocks.

## Checks

The SDK's seeded tests run it on a disk that has no key, ignores every removal, lists only what the head needs, and deletes by the rule under
every head that it has ever seen. Sixty seeds with crashes and waking predecessors lose nothing and leave no file over. Three planted bugs each lose the
volume: a log left out of an inventory, a mark at the record's own counter, and an unfinished checkpoint taken for dead.

The simulator scans every append, and audits each acked head for a whole chain with no file that was dead before. It catches the first of those bugs.
The other two need a checkpoint of several pieces, which its volumes are too small for.

## What it costs

`cargo bench -p tallyguard-sdk --bench many_volumes`, against release 0.6, on a quiet machine. The disk and the mesh are left out, and the new code includes healing.

| | Release 0.6 | Version 4 |
|---|---|---|
| A write among 200 volumes, µs | 2.64, 3.00, 2.70, 3.83 | 2.60, 3.06, 2.86, 2.81 |
| Among 20,000, µs | 5.90, 6.65, 6.35, 6.51 | 4.96, 7.11, 5.70, 5.69 |
| Instructions for a write, by callgrind, with the cell in memory | 21,900 | 22,700 |
| An open volume, KiB: empty, after one write, with 64 values | 4.8, 6.2, 19.3 | 4.4, 6.0, 19.1 |

The times differ by less than their noise. About 250 of the 800 instructions hash the 27 more bytes that a digest now covers. The threads, files and syncs are the same.

The first version took 0.3 KiB more for each volume, mostly because an append's `Ends` widened a queue. Two queues began with four places where one or two
are used, and a volume that had not written held room for a cipher. Trimming those more than paid for it. A helper that returned a hasher by value also
cost each write a copy of 2 KB. We did not time a boot. It hashes a file of version 4 as often as before, and an older one once more.

## Left for stores and segments

[Spills and merges](spills-and-merges.md) finished the seam.

- A second attempt at a healing may reuse a file's name, with other bytes. A disk that ignores removals must never report damage.
- A head of version 3 cannot be checked with no key. One write converts it.
