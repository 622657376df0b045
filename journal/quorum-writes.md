# Any voter acks

## The problem

In release 0.1 (7d0a667) every write was an entry in the Raft log. So a failed leader stalled the whole fleet for 140 to 290 ms, a write crossed zones twice,
and one machine's network capped a cell. A stripped prototype with one leader was no faster than the product, so more tuning could not help.

A volume has one writer, and its advances are cumulative. They need a majority, but no order. Only a change of writer needs an order.
This is Paxos with the ownership as its ballot. [The architecture](../docs/understand/architecture.md) describes the result (61600d7).

## The two designs

Five 8-core machines, and 20 more for the fleet. The runs took turns. [One machine](one-machine-targets.md) has the other half of the comparison, where the new design does worse, and its other costs.

| | One leader (7d0a667) | Any voter |
|---|---|---|
| p99 at 400,000 writes/s | 7.6 ms | 8.3 ms at first, and 6.1 ms [after tuning](two-million.md) |
| The same with 10 ms between zones | 33.0, 32.5, 32.5 ms | 16.3, 16.4, 16.3 ms (1a83127) |
| Longest wait when the leader freezes | 159 ms | 29 ms, and that write was waiting for its host's disk |
| Highest rate with the p99 under 10 ms | Under 1,000,000/s | 2,000,000/s |
| Cores that the five nodes use at 400,000 writes/s | 2.0 | 3.8 |

The last row is the price. Every voter now coordinates, so there are five streams of rounds where there was one stream of entries, and each has its own packets and votes.
We kept the new design, and removed the old one: two write protocols would have doubled what must be trusted. Release 0.1 upgrades by a halt and a recovery.

## Where we left the first wording of the rules

| First wording | What was built | Why |
|---|---|---|
| The ballot is the owner's epoch. | It is the number of moves, then the epoch. | An owner keeps its epoch through a move, but a cell forgets its tips. If the volume came back under the same ballot, a lagging voter could accept a tip and then drop it as past. The model loses a write without this. |
| The leader gathers tips for a freeze, a change of voters or a floor, and then commits *Settle* or *Close*. | Each voter pushes its own reports into the log. The state machine settles a freeze, or ends a drain, at the entry that completes a majority. | The leader then holds nothing that an election could lose, and three gathering protocols become one message. The majority is counted by every member from the log, so it cannot be counted against the wrong voters. Each voter has one submission in flight, which is also the batching and the flow control. |
| A refusal is given behind an entry that the leader proposed after the request arrived. | The coordinator answers once it has applied its own next submission. | No reply has to travel back from the leader, and a lost submission is simply sent again. |
| A claim's entry carries the leader's tip. | It carries the coordinator's. | Any voter's tip is enough to stop a stale claim from freezing the volume, and the coordinator has one at hand. |
| A voter checks each advance against its records. | It does so only if it has applied a freeze that the coordinator has not seen settled. | Only a freeze shuts an owner out, and the coordinator checks again before it acks. The lookups were half of the core thread's time (c24c13c). |
| The leader folds tips slowly. | Each voter submits the tips that have rested for 10 s (20 s on a follower), and drops those that the log covers. | A busy volume is never folded, so a steady load puts almost nothing in the log. |
| A recovery reads the tips from every log. | The enclave that holds the chosen log fetches the others' tips over attested links, and the plan binds a hash of each set. | Tips are too large for the operator's tool to carry, and it must not be trusted with them. |

## What went wrong on the way

- A destroy was checked against the floors when it arrived, but not when it was applied. An existing test caught it. Every operation now names its sender.
- [The model](quorum-model.md) found three faults, one of which lost an acked write in a recovery.
- The independent check found that an order now spans several entries, and that a recovery's plan counted it as done from the first. Logs cut in between could undo an order that had its receipt (3a88ae4).
- The first version was slower than the release at Keyhold's load on one machine: a p99 of 32 to 42 ms against 5.4 to 6.9. We had expected the packets to be the cost. It was cache misses, since five voters each looked every advance up twice.
