# The consensus library

## The problem

We write no Raft of our own. The node must run under a deterministic simulator, and the whole
mesh has 12 CPU-µs for a write.

## Options

These figures come from the survey made before the project began (five voters in one thread, 1 KB entries). We did not repeat it.

| | raft-rs 0.7.0 | openraft 0.10 |
|---|---|---|
| CPU for an entry, all five voters | 4.5 µs | 76 to 105 µs |
| Driven by | our calls | its own tasks and timers |
| Replays from a seed | yes, bar one random draw | needs a simulated runtime |
| Upkeep | no release since 2023 | active |

With batches of a hundred commands either cost would do. Determinism decided it: raft-rs. Its bugs are then
ours to avoid, so it is pinned and only `mesh::consensus` touches it.

## What the wrapper does, and why

| In the library | In the wrapper |
|---|---|
| Committed entries are held back until the local disk has them, so a slow disk under the leader delays every ack | We keep our own apply cursor, and tell the library only what is also durable |
| Heartbeat replies wait for the follower's sync | They are taken out and sent at once |
| The election timeout is drawn from a thread-local generator | It is set so far out that it never fires. `election.rs` decides when to campaign |
| A follower that names a leader ignores campaigns | We clear the leader after 100 ms of silence or a link reset. No read relies on that lease |
| A learner may campaign, and a campaign during a snapshot's sync panics | One guard, for our own timer and for a handover |
| A lost snapshot is never resent | We report each as delivered when we send it. The library then probes, and a follower that lacks it says so. This needs no timer and no word from the socket |
| A second change of members silently becomes an empty entry, and the automatic end of a swap can be lost with a leader | Explicit transitions, proposed only when none is pending |
| A leader that removes itself stays leader, and panics | It hands over first. One elected in mid-swap can still commit its own removal, and then steps down at once |
| Its protobuf parser has an open advisory | No peer's bytes reach it. Our own entry describes each change, and the library's form is built from that locally |
| `ReadIndex` has two traps, and `batch_append` panics | Neither is used |

## A wrong guess

We expected to keep the library's election timer and give each voter a different fixed timeout. But the timeout is fixed
when the node is made, a node's rank changes with every swap, and the same number also sets the lease and the leader's
check for a quorum. A 100 ms timeout would have made leaders step down on any short stall. Switching the timer off
let us set the three apart.
