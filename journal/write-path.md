# What limits a node

## The problem

At 1,500,000 writes a second to 150,000 volumes, the slowest 1% of release 0.2's writes spent 38 ms in the `node` stage, on machines that were half idle. Checkpoints and folding were the suspects.

All figures are from five 8-core virtual machines, with 12 more for the load. The set was slow and noisy: round trips took about 3 ms under load, a sync 1 ms, and 0.2's p99 at 400,000 writes a second was 13 to 14 ms.
Each figure is one run of 8 s in a new cell, with one program for every 10 writes a second and no dormant records. Two runs of one build differed by up to a fifth.

## The driver

The real fleet costs more than the cell that it loads. With `bench --host-disk none` a program is only a session, and each thread has one agent. Twelve machines then offered 4,000,000 writes a second, and made 99% of them within 2 ms of their time.
It is harder on a node than the SDK, which merges the writes that wait for one sync. At first it also waited for each write's own reply, though a later ack covers it. A frozen node then seemed to cost 120 ms, in 0.2 as well, where it costs 36. The runs without faults are from before that was mended.

## The trace

| Question | Measurement at 1,500,000/s | Answer |
|---|---|---|
| Is it old records, or their folding? | With none, the slowest 1% spent 29, 33 and 29 ms in the `node` stage. | Mostly not |
| Is it checkpoints? | With them turned off, 21 ms. The core's thread is 83% busy in the 60 ms after one starts, and 73% otherwise. | A quarter of it |
| Where do requests wait? | Timers in the main loop showed runs of turns of 6 to 9 ms, with up to 10,000 requests queued. A turn takes every peer's rounds, but only 1,024 requests. | In front of the core's thread |
| What does that thread do? | Two fifths is looking up tips and records, at about 140 ns each, nearly all of it waiting for memory. The kernel has 23%. | It is bound by cache misses |

So one thread was nearly full, and any disturbance left a queue that it was slow to clear. The kernel's share, which is 38% at 400,000/s, is mostly sleeping and waking. It falls as turns grow, so it does not limit the rate.

## The designs

| p99 in ms (the nodes' cores) | 1,500,000/s | 2,000,000/s |
|---|---|---|
| The write path of 0.2 | 45 (8.6), 51 (8.5), 42 (8.8) | |
| Two such cells on the same machines | 22 (10.3) | |
| A near majority | 25 (8.1), 24 (8.1) | 55 (8.9) |
| A lane for the tips | | 34 (10.4) |
| **Both** | 22 (7.0) | 25 (9.0), 24 (9.1), 20 (8.0) |

The last two rows, and the 55, also have the changes to the client threads that are described below. The lane alone was run with 8,192 requests a turn.

**A lane for the tips.** No vote depends on the table of tips, only on the log. So the core's thread queues each accepted round, and another thread raises the tips. Every reader first works off what is queued,
so the rules, the model and the simulator see no difference. The core's thread was then 42% busy at 2,000,000/s. The slow writes beside a checkpoint's snapshot have moved to the lane too.
That lane is in "Raise tips on a thread of their own". It is one lane for one stage. Lanes by volume, each with its own rounds and syncs, were not built. Two cells are that design at its best, and they cost half as much again as both of ours for the same p99.

**A near majority.** A round of 256 requests or more goes first to the coordinator and the quickest voters that make a majority. Voters within a quarter of that delay take turns, in the order of their ids, or all coordinators would pick the same two.
Every voter still gets a round each 20 ms, to be timed. The others are asked when the first are late by half of their usual time, within 1 to 4 ms, which about one round in seven was at 1,500,000/s.
To the rules this is a lost or late message. The model already delivers every subset of votes, and no format changed. A server sends 116 MB/s at 2,000,000/s, against 155.

| What it costs | |
|---|---|
| In a failure | The rounds under way wait for that slack and one more round trip. With every round treated as large, the simulator's longest wait in 1,684 cases of cuts and hostile delays was 41 ms, of the 50 allowed. 14,500 seeds of that kind kept every promise. Four voters also share what five did. |
| In a recovery | A write is on three disks and not five, until it is overwritten or folded. A recovery reads a majority's logs, so it loses nothing if they are honest, or if all five are read and two lie. But two old or cut logs among three used to lose almost nothing, and by our count now lose the last write of two in five of the volumes that were written since. |

That is why smaller rounds still go to everyone.

**The client threads** had two cache misses for each request: the filter of repeats, and a slab whose free list had scattered the requests. The filter is now read ahead for a whole packet, and requests take their places in order.
On one node those threads went from 0.60 of a core at 1,500,000/s to 0.33 at 2,000,000/s.

## What did not help

| Idea | Result |
|---|---|
| A near majority at 400,000/s, and sleeping through a round's first request | 4.40 cores and a p99 of 12.4 ms, against 4.29 and 12.0 without. Another pair, with only the first, gave 4.57 against 4.67. Removed by "Keep the near majority for very large rounds". |
| Also starting a round up to 0.3 ms early when the thread is awake anyway | 4.42 cores. Never committed. |
| 8,192 requests a turn | With a near majority, one run had a p99 of 130 ms. In another, with no lane, the driver's threads fell seconds behind and half of the writes failed. That was not traced, and did not recur with 1,024 and twice the threads. |

We had expected two voters fewer to save a third of the processor time at any load. But the log's thread syncs back to back whether it has three streams or five, and most of a node's packets are its clients'.
At Keyhold's load a node's cost follows the number of packets and syncs, and fewer of those would mean longer waits.

## The targets

None is met. The runs were short, single and in new cells, so they fall short of the targets' method too. The bound was 16 ms, which is 1.25 times the 12.9 ms of 0.2's nodes under the driver.

| Target | Result |
|---|---|
| 2.5 times 0.2's rate within the bound | The p99 of 0.2 was 14.1 ms at 700,000/s and 18.8 at 1,000,000/s. Ours was 16.9 at 1,000,000/s, 22.0 at 1,500,000/s and 20.0 at 2,000,000/s. So the gain within the bound is small, and within about 20 ms it is twofold. What remains is spread over the network, the round and the sync. |
| 4,000,000/s on one cell | One cell had a p99 of 102 ms at 3,000,000/s. Two cells on the same machines acked every write at 4,000,000/s, with a p99 of 60 ms and 245 MB/s out of each server. So the network carries the bytes, and the limit is ours. |
| No wait over 50 ms when a node fails and rejoins | At 1,500,000/s, a freeze, a kill and the rejoin gave 61, 57 and 61 ms. Seconds with no fault had 23 to 54. At 400,000/s with the real fleet, the longest were 50 and 59 ms, and 0.2's were 47 and 80. |
| 0.6 times the processor time at Keyhold's load | With the real fleet and its gateways, 3.8 and 5.8 cores against 4.0 and 7.1, which is 0.87. The p99 was 14.9 ms against 15.5. Nearly all of the gain is the gateways'. |

The real fleet could not confirm the higher rates on twelve machines. At 1,500,000/s it fell over 10 s behind, with either release. At 700,000/s it was 4 ms late and the p99 was 58 ms, against 39 for 0.2, in one pair of runs with faults.

## What to try next

[Fewer wake-ups for each write](pacing-a-node.md) took up the first two of these.

- At 3,000,000/s the queue in front of the core's thread is back. Its largest costs are now waking other threads, the peers' sockets, and decoding rounds into fresh memory. A voter could pass a round's bytes to the log and the lane undecoded.
- The `sync` stage doubles between 400,000/s and 1,500,000/s. The log's thread encodes, seals and writes in turn, with one write under way.
- These machines give huge pages only on request, and nothing asks.
