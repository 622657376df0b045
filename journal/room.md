# Room for the next rewrite

A volume gets room back only by a *rewrite*: a checkpoint, a spill or a merge. Each needs room first. In release 0.7 nothing owned that room. A small volume took every write and found out
later, and a large one guessed. Plain use then stopped volumes for good: [Z428](bugs/Z428-a-write-took-the-room-of-the-next-rewrite.md) lists the routes.

## The rule

[`RoomRule`](../crates/program/sdk/src/instance/room/rule.rs) admits a write only if the next rewrite would still fit. T is the table once it shows the write. The *capacity* is what the volume's files take, plus
the room that the disk or the signed space reports. Whatever a rewrite has not finished counts as free, since a crash removes it.

| The capacity must hold | With no segments | With segments, or if the write makes it spill |
|---|---|---|
| The files | The checkpoint and the logs, and at least T and a 16th | All of them |
| The write's log | Nothing, since a checkpoint can take its place | Its bytes, and the backlog |
| The table's rewrite | T | The most that a spill of T and of the frozen table can take |
| Merges | Nothing | The largest segment of each run, four new ones, and 16 lists of segments |
| Kept for deletions | 2 MiB, or a quarter of a tiny disk | Two tables |

- A chain of logs that is longer than two tables, as before the first spill or [with a long write](bugs/Z803-a-long-write-was-refused-with-room-to-spare.md), stands in for what is kept. Its spill gives that room back.
- The logs of a small volume stay under a *ceiling*, which is the capacity less its checkpoint. Writes that would pass it skip the log.
- A write that adds nothing needs half the usual slack, so a full small volume still overwrites its keys.
- No table is frozen and no checkpoint is begun unless it fits. A short deletion is taken whatever the sums say, since it is the way out for a volume that is already too full.
- A quota is forgotten only once probes have held room past it, and a small volume's log does not [outrun a question](bugs/Z670-a-volume-overfills-a-btrfs-quota.md). A write is not refused on an answer that is over 2 s old, and [an idle owner asks nothing](bugs/Z820-an-idle-full-volume-took-a-shared-quota.md).
- A write that a rewrite would make room for starts one, and is `unavailable`. Any other is `too_large`.

## Options that were weighed

| Question | Options | Choice |
|---|---|---|
| What does a spill take? | Its table, as in 0.7. 1.3 times that, since 1.27 was measured with keys of 1 KiB. A bound from the table's entries and its longest key. | The bound. It is about 1.06 for ordinary data, where 1.3 would refuse a volume's first spill on a disk of three times its data. Long keys beside long values can also pass 1.3. |
| What if the first spill does not fit? | Spill earlier. Give the spill up. Refuse the write. | Refuse. The host reports the room, so it could make any small volume spill, and then see which blocks it reads. A spill's segments may be listed or have readers. |
| How does a write wait for room? | Hold it in memory. Hold each refusal until there is room. Hold only a launch's first answer. | The last. A write in memory cannot be taken back, and reads would wait behind it. Held refusals would delay the answers that follow them. A launch that lives on merges anyway. |
| How is the capacity known? | Count down from the disk's last answer, as in 0.7. Keep a ledger of the files, and take an answer as bounds. | The ledger. An answer is measured while appends and removals are under way, so it was wrong by up to a transaction. |
| How does a small volume ask? | On the threads of large volumes. After a disk operation, on the thread that ran it. | The latter, so that an idle volume still has no thread of its own. |
| How is a hidden quota found? | Hold the checkpoint's room at all times. Take it for a moment. | The latter, at a boot and after each 8 MiB of growth. [To take 256 MiB](bugs/Z621-volumes-under-one-quota-ended-each-other.md) ended the volumes that shared the quota. |
| What keeps others from the reserve? | Write over replaced segments. Stop merges while the reserve is short. Take room back at once, and pause after a step that lost some. | The last. The first destroys backups that are hard links, and the second wedges a volume that has filled its own disk. |

## What failed

- **One step of a merge for each launch was not enough.** A restart forgets its merge, and the next begins at the first key again, since a new run overlaps everything. In 500 killed launches, 222 writes were refused. So
  the first answer waits for the whole merge, for up to a quarter of its timeout. None is refused then.
- **A merge beside a spill listed a part of that spill.** After a crash the part stayed, and the whole table was spilled again, which did not fit. Random writes found it at their 158th seed. Now no merge goes on beside a spill that
  would not fit twice.
- **The lists of segments filled a log** when keys were long, since each step of a merge logs one. They are now in the sum.
- **Btrfs reports neither new nor removed data until its next commit.** It said 15 MiB were free when 4 were, and three of four runs ended with `io`. With under 1 GiB free, a small volume now has it commit before it believes a figure, at most every 2 s.
- **Taking room back at once did not save the reserve** from a program that appends all the time. Each step of a merge lost a little, and every deletion began another merge.

## Tests

[A model](../lab/models/tests/room.rs) of the rule makes random writes, rewrites and crashes, and then deletes every key. None of its 300 seeds gets stuck. Some do with each of four planted flaws. It counts a spill as 1.3 tables.
[The same story](../crates/program/sdk/tests/volume/room.rs) runs on the real state machine, at a 64th of the sizes, where no append may find the disk full. [It also runs](../crates/cli/tests/cluster/room.rs) on real processes, with
keys and with SQL: on tmpfs, ext4, XFS and Btrfs, under a quota, and in signed space.

## Cost

A volume with no segments can fill a little under half of its disk, where release 0.7 went on until it was stuck. These are the MiB of values that the random runs held when they were full:

| Room | `kv` | `sql` |
|---|---|---|
| 24 MiB of tmpfs, ext4 or XFS | 10 | 9 |
| 340 MiB of those, or of a quota | 283 | 270 |
| 100 MiB of signed space | 81 | 77 |

## Speed

The rule's first commit seemed to slow everything. These are medians of three runs each, in turn. The host withheld 14 to 26 s of CPU from the runs with the rule, and 1 to 5 s from the others.

| | Before | With the rule |
|---|---|---|
| Keyhold, the fleet's CPU for a write | 36.4 µs | 37.7 µs |
| Keyhold, p99 | 6 ms | 14 ms, and 69 at worst |
| Updates a second, in a scale model of 10 GB | 408,000 | 357,000 |
| One volume at 500,000 writes a second, p50 | 3 ms | 36 ms |

Profiles of b98ba0c1 beside 0.7, on a crowded machine, then gave these causes. The costs are from samples of CPU time. The changes were not timed one by one.

| Cause | Cost | Change |
|---|---|---|
| A small volume made the rule's sums up to eight times for a write, and the ledger's map missed the cache at each append. | About 0.5 µs a write, where a hot volume's thread has 2 µs | It skips them while it is *roomy*: its files, table and backlog take under an eighth of its capacity, with 64 MiB to spare. A write that spills always makes them. The ledger keeps the last file's length beside the map. |
| To prove its last ack after an idle second, an owner took ten ticks. That came with another fix. | About 0.6 µs a write in Keyhold, and ten wake-ups after a lone write | The link sets one alarm. |
| Each write of a small volume looked up its key, to learn whether it was a deletion. Release 0.7 did so too. | One search of a page | A roomy volume skips that once the batch has another kind of write. |
| Each new log first cut the zeros off the last. | Not measured. It is the suspect for the hot volume's p99, and was changed after the runs below. | It is done only with under 1 GiB of room. |

A large volume showed no cause. It took 57,315 samples on 0.7 and 57,321 on b98ba0c1, and about as many system calls. So its loss above was probably the host's doing, as was most of Keyhold's p99.

These are three runs each, in turn, of 0.7 and of the first three changes. The host withheld 9 s from the third run of 0.7, and about 1 s or less from the others.

| | 0.7 | Now |
|---|---|---|
| Keyhold for 6 s, p50 in ms | 2.9, 3.2, 5.1 | 3.2, 3.3, 3.4 |
| Its p99 | 5.2, 5.9, 13.1 | 6.0, 7.5, 6.5 |
| The fleet's CPU-µs a write | 32.9, 34.9, 36.2 | 35.5, 36.1, 36.0 |
| `fleet_late_p99_ms` | 0.2, 0.3, 1.0 | 0.3, 0.3, 0.3 |
| `one_volume -- hot` at 50,000 writes a second, p99 | 3.5, 3.4, 3.5 | 3.8, 4.0, 4.0 |
| At 500,000, p50 | 2.6, 17.4, 3.1 | 2.3, 2.6, 2.6 |
| At 500,000, p99 | 36, 122, 20 | 17, 63, 110 |
| `one_volume -- spilled-400 scale-10`, thousands loaded a second | 817, 735, 811 | 777, 813, 718 |
| Thousands of updates a second | 516, 505, 501 | 534, 496, 453 |

So the large losses are gone, but "no slower" is not shown. Beside the quiet runs of 0.7, Keyhold's fleet takes 3 to 6% more CPU, and its p99 is about 1 ms longer. What is left is probably the proofs themselves: by the workload's rates, about one
write in fifty is followed by an idle second, and so by one more append. The last two rows stand for 4 GB, and vary too much to show a difference of 2%.
