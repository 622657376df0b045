# The record of events

## The problem

A rollback attempt left one counter, `refused_total{reason="stale"}`, and no name. An operator with 2,000 hosts could not tell which volume or which host it was.
The record that would say so is written at an attacker's request, so it must be bounded, and an attacker must not be able to wash another's traces out of it.
It must outlive any node, since the node's host may be the attacker. And it must cost the sealed write nothing.

## Where it is kept

Only the last option was built. The others fail a requirement that no timing would change.

| Option | Why not |
|---|---|
| Labels on the metrics | A series for each volume and machine has no bound. |
| Only the nodes' logs | Each is in one host's hands, and nothing signs it. Any voter may answer a request, so the story would be spread over five. |
| A buffer in each node, merged by the tool | A restart loses a fifth of it, and a rolling upgrade all of it. The merge has no order. |
| The replicated state | Chosen. It has one order, travels in snapshots and checkpoints, passes through a recovery, and the cell signs for it. Every node logs each entry's events too. |

A claim is recorded when it is applied. A refusal rides in the next submission of the voter that answered it, which adds no message when others are flowing.
An ack never comes near either: refusals leave the coordinator by another exit.

Judging refusals when their entry is applied would have been neater, but is wrong. An advance that arrives while a claim has frozen its volume is still the owner's when its
entry is applied, and is fenced later with no new entry. That is the commonest fencing of all. The price of recording after the answer is that a voter which dies
in between loses the event. Holding the answer until then would cost each refusal a second entry, to protect an event that its host could have dropped anyway.

The extra submissions add states to the exhaustive model: from 3% (827,918 to 853,690 for two freezes) to 45% (367,276 to 530,758 for a floor).

## What counts as a fencing

- *Every claim that displaces an owner.* No: each ordinary restart displaces a dead one.
- *An advance or a destroy that is answered with another owner.* Yes, but a fenced read looks exactly like a boot's first question.
- *Remember the last owner in the row.* That costs 4 to 16 bytes for each of millions of rows, and misses an instance that is two claims behind.
- *The program says so,* with the alarm that it already sends for a bad disk. Chosen for reads. It is one more value in a frame of version 1. A host can drop it, but a fenced read gave that host nothing.

## What is dropped

- *One ring.* Whoever launches 16,384 stale copies erases everything.
- *A fixed ring for each machine.* It is either too large with 20,000 machines or too small with two.
- *Merge equal events into one with a count.* It loses the order of claims and fencings, which is what tells a clone from a restart.
- *Take from the machine that has the most.* Chosen, with a cap for each machine so that finding a duplicate stays cheap, and a cap on events that are alike so that one crash loop does not erase its own host's history.
  Claims have room of their own: a fleet's boot is 40,000 of them, and would otherwise leave each machine eight claims and no refusal.

A resent, hedged or replayed request has the same launch, and so is recorded once. That also mended a fault of quorum writes: an alarm that reached two voters was counted by both.
Now only the voter whose submission got it recorded counts it.

Recording 400,000 events, release build, on a shared machine:

| Senders | Each event | One page of 2,048 or fewer | Encoded |
|---|---|---|---|
| One machine, one volume | 0.11 µs | 35 µs | 2 kB |
| One machine, many volumes | 2.0 µs | 57 µs | 57 kB |
| 16 machines, each at its cap | 2.4 µs | 350 µs | 0.9 MB |
| 2,000 machines | 0.38 µs | 370 µs | 1.0 MB |
| A new machine each time | 0.57 µs | 1.4 ms | 1.3 MB |

## Takeovers, and the time

Taking from the machine that has the most protected other machines' events, but let a host erase its own: a reviewer's host took a volume over, booted its own volumes
1,030 times, and left only the victim's `fenced` on record. It had also used up its quota of log lines first. A store for takeovers that counts against their author would
only raise the price to an accomplice and 1,024 swaps. So a takeover counts against the machine that lost the volume, in the record and in the log.

At first events had no time, since the only clock is a host's. But an operator could not place an attack without searching five logs. A time in each submission would have
changed a frozen format, and a time that each node keeps for itself is lost in a rolling upgrade. So the leader proposes a stamp, at most once a second and only if there
are new events. The manual says whose word it is.

After a recovery, frames of the old identity fail their MAC and looked like tampering. The old secret is gone, so nothing can prove what they are. The generation in
every request would tell, but would lengthen each write. A write's counter already has it, and a read gets the benefit of the doubt for five minutes.

## The sealed write

Keyhold at a quarter of its size, for 12 s, alternately before and after, on 32 shared cores at a load of 40 to 45. No write failed.

| | Before | After |
|---|---|---|
| p50, ms | 2.3, 3.0, 2.2 | 3.0, 1.8, 4.6 |
| p99, ms | 45, 35, 112 | 53, 15, 39 |
| The mesh's CPU for a write, µs | 44, 42, 47 | 40, 51, 30 |
| A node's memory, MiB | 33, 32, 32 | 39, 34, 38 |

The machine's noise is larger than any difference but the memory, so these runs rule out only a large cost. The argument for no cost is that an ack runs no new code.
The owner's machine adds 8 bytes to each row in memory.

## Reading it, and listing volumes

A first plan answered each page after an entry, as a review is answered. But anyone may ask, and a node limits admin requests by the time that they take on arrival, so
work that is done later would be free. Instead the tool gets one review, and then takes pages from any member that has applied that far.

A cursor into the volumes cannot be a position, since shards split as the map grows. Shards are picked by an id's low bits, so ids in the order of their reversed bits
visit the shards one after another, whatever their number. The cursor is then just the last id.

Listing 4,020,000 records from five nodes that took 20,000 writes a second, with 4,000,000 names in the register, at a load of 75 to 90:

| Pages come from | Time | The tool's memory |
|---|---|---|
| One node, which rests after each | 55 s | 114 MiB |
| Each member in turn | 30, 33, 38 and 32 s | 116 MiB |

With that register, a first page of 1,000 took 2.3 s and `events` 1.5 s, nearly all of it to find names. With an empty one, the page took 0.01 s.
In one run with 1,000,000 records, a list ran for three seconds in every six. The share of the nodes' batches that were answered within 4, 8 and 16 ms was 33, 72 and 97% during a list,
and 40, 77 and 98% between. The tool shared those cores, at a load of 97.
