# Calling spares before they are needed

**The problem.** Spares stood in only after 30 s of silence, and any receipt reset that count, so a slow home was never replaced. Beside a lost zone, each write then needed
both remaining homes, and one slow disk held all of them up for over a second. The target is 50 ms for 99.999% of the writes, and 200 ms for all.

An owner's only clock is its beat, of 250 ms. So no rule that reacts to a late write by that clock can meet the target. The spare must have its copy first.

## The rule

The owner decides, in [one type](../crates/program/sdk/src/copies/stand_ins.rs), since it alone sees all six stores. Each store [says whether its own disk is slow](../crates/host/store-core/src/replica/lateness.rs).

- After any first fault, a volume of up to 16 MiB that is being written calls the spares that a second fault would need.
- A store says when a record has waited 50 ms. If only one zone has that record, the owner calls the other zones' spares at once.
- The owner calls nobody unless some zone keeps up, and a spare declines if its own disk is strained. Only 30 s of silence overrides that.
- The owner repeats its call every 10 s while the need lasts, so the spare does not try to leave.

Both words are messages that a program of 0.7 ignores. Beside stores of 0.7, the owner goes by receipts that are a whole beat late.

## Options

| Option | What it gave |
|---|---|
| Call once a home owes a receipt for a whole beat | A trial had 12 to 21 ms with the zone lost first, but 590 to 1,270 ms in the other order. A quiet volume seldom sees a sync of 300 ms span two beats. |
| Call only once a write waits, by the beat | The trial's longest wait was 793 ms. |
| Give each owner a timer of 20 ms | Not built. It is an alarm for each write, and cannot tell a slow disk from the owner's own full link, to which a spare would add. |
| A slow store calls its own spare | Not built. It cannot know that the other zones are as slow. |
| A slow home refuses to let its spare leave | Not built. On disks that are always slow, no drained host could ever delete its copy. |
| One late sync makes a quiet disk slow | Tried. A busy machine then had spares standing in at random, so it now takes three. |
| A store tells only of the record that it is syncing | Tried. In the simulator, a record that was queued behind that one waited for the next beat. |
| Keep every spare's copy all the time | It doubles the syncs on every calm day. |

## Measured

[The manual](../docs/understand/performance.md#with-three-copies) has three runs of each case on a machine that ran nothing else. Both orders and a hot volume met the target, with a longest wait of 19 to 40 ms.
Two homes of a group that turn slow at the same instant did not: the p99.999 was 70, 72 and 80 ms. The long waits came at that instant, since the first writes wait 50 ms for a store's word.
`bad-disks.toml`, cut to 30 s, had a p99.999 of 38, 68 and 39 ms, so one run missed its 50. That machine's host withheld 290, 196 and 154 s from the three sets.

The rest is from earlier runs. Three of 60 modelled disks were slower by 200 to 500 ms, at 12,000 writes a second. These are the waits of unharmed programs, in ms, from one run each on a crowded machine.

| Case | p99.9 | p99.999 | Longest | `fleet_late_p99_ms` |
|---|---|---|---|---|
| The zone, then slow disks, before this rule | 881 | 1,020 | 1,309 | 5 |
| The same, with it | 15 | 28 | 29 | 3 |
| The same, and 12,000 more writes a second on one volume | 25 | 36 | 37 | 5 |
| Slow disks, then the zone, in a run where the nodes' disk stalled for 110 ms | 179 | 196 | 198 | 2 |
| The same with six slow disks, two in each of three groups | 92 | 125 | 126 | 14 |
| Two homes of a group turn slow at once, and no zone is lost | 75 | 101 | 103 | 6 |
| The zone is lost and the disks turn slow at once | 311 | 496 | 496 | 22 |

Two later runs on a machine that was far overloaded had 2,041 and 639 ms, with a fleet that was late by 1,004 and 313. Three copies were back after 3 s, and not 33.

An overload is not fed. These are the syncs that the slowed disks began in 10 s.

| Which disks are slow | Before | With the rule |
|---|---|---|
| All, by 200 to 500 ms | 85,319 | 85,421 |
| One zone's, likewise | 31,098 | 31,087 |
| All, by 0 to 60 ms, so one sync in six is late | 235,964 | 275,160 |

In the last row, some spares came before they had seen enough late syncs. A strained spare's call has since not been renewed, so it should leave after a minute, which was not measured.
In calm runs the fleet took 83, 99 and 91 µs of CPU for a write before, and 90, 97 and 81 after, along with other changes. A store now sets one alarm for each sync.

## What stands in the way

- **Two faults within about a second.** The write then waits 50 ms for the store's word, and for a reading of the head, a fetch and six syncs. A lower threshold would call spares for the ordinary tail of a real disk.
- **A large volume.** A receipt covers every file, so a spare is of no use until it has them all. To call one after half a second would copy gigabytes for each restart of a store.
  So such a volume waits for the slow disk for 30 s and the time of a copy. To do better, a spare must vouch for the log's tail alone, which needs a new model of durability.
- **A lost zone's calls meet its takeovers.** They cost two readings of the head for each volume that is being written, and double each remaining disk's syncs 30 s sooner than before.
- **Room.** A spare still reserves the whole signed space. Signing already counts every volume against every host of its group, and an owner makes no more early calls to a spare that has refused for room.
