# How often a gateway wakes and sends

**Partly replaced** by [a fixed beat](relay-beat.md).

## The problem

With [datagrams](transport.md), Keyhold's load still cost the gateways 14 µs a write, and nodes and gateways together 0.87 times what they did in 0.2. The target is 0.6, with a p99 no worse.

## Where the time goes

One real gateway at 33,000 writes a second, between 165 real agents and stand-in nodes that answer after 3 ms, by `perf` on a shared virtual machine:

| Share | What |
|---|---|
| 32% | Waking the agents' threads, inside `sendmmsg`. In a virtual machine that is an exit to the host. A gateway pays it when its hosts, or a tunnel, are on its own machine. |
| 34% | The rest of `sendmmsg`, about half of it the receiver's side of loopback. Looking up the route is 2.6%. |
| 17% | Our code and the allocator, spread thinly over cache misses |
| 6% each | `recvmmsg`; sending to the nodes |
| 4% | Sleeping |

A host makes 200 writes a second, so nine replies in ten travel alone. Connected sockets would save the route and lose the batch. UDP segmentation needs several replies for one host. io_uring saves the entry into
the kernel, which a batch already shares. Setting up a batch's headers does not show in the profile. None of these was built. What can change is how many turns and packets there are.

## The designs

All are in the commit "Try turns that follow packets, one voter at a time, and packing at agents", and the next commit removes the losers.

- **Turns that follow packets.** A busy gateway read its clients every 400 µs, and woke for the timers of requests that had been answered. Now it sleeps until an answer comes or its next packet is due.
  A packet may leave somewhat early, so one wake-up usually serves for both. The gap between packets is a fraction of the round trip, up to a limit.
- **One voter at a time.** All gateways send to the same voter, so the cell runs one stream of rounds and not five.
- **Packing at agents.** An agent with a request in flight sends no other packet for 2 ms.

A quarter of Keyhold's load with the real fleet and three gateways, on a 32-core machine that ran nothing else, in turn, three runs of 5 s each. All rows but the first have today's nodes.

| | Gateways' cores | Nodes' cores | Both, against 0.2 | p99 ms |
|---|---|---|---|---|
| Release 0.2 | 1.90, 1.78, 1.86 | 3.66, 3.71, 3.68 | 1 | 4.5, 4.9, 4.4 |
| Datagrams, with the old turns | 1.49, 1.47, 1.55 | 3.39, 3.44, 3.43 | 0.89 | 4.0, 3.8, 4.4 |
| Packets a quarter of a round trip apart | 1.39, 1.38, 1.43 | 3.30, 3.33, 3.34 | 0.85 | 4.2, 4.0, 4.4 |
| Half of a round trip, up to 1 ms | 1.12, 1.06, 1.15 | 2.41, 2.45, 2.48 | 0.64 | 5.1, 5.0, 5.5 |
| A whole round trip, up to 1.5 ms | 1.06, 1.03, 1.13 | 2.25, 2.33, 2.40 | 0.61 | 5.4, 5.4, 6.3 |
| A quarter, and one voter | 1.52, 1.49, 1.49 | 1.90, 1.92, 1.94 | 0.62 | 5.4, 5.7, 5.4 |
| A half, and one voter | 1.19, 1.17, 1.32 | 1.92, 2.12, 2.02 | 0.58 | 6.0, 5.8, 6.8 |
| A quarter, and packing at agents | 1.36, 1.34, 1.35 | 3.34, 3.33, 3.34 | 0.85 | 5.7, 5.4, 5.6 |

Packing at agents saves 11% of the datagrams, and almost no time, since replies were already packed where they could be. One voter halves the nodes' cost, since that follows the number of rounds, but each write then waits
for the next round. It would also put every write behind one node's failure, and need a rule for when to spread out again. Wider gaps buy the same for less waiting, and keep the voters equal.

## Between machines

All of Keyhold's load on five 8-core nodes, with sixteen more machines for the fleet and a gateway on each. The cells were new, and each figure is one run of 8 s.

| Gateways on their hosts' machines | Gateways' cores | Nodes' cores | Both, against 0.2 | p50 ms | p99 ms |
|---|---|---|---|---|---|
| Release 0.2 | 6.71 | 4.45 | 1 | 6.2 | 9.5 |
| Datagrams, with the old turns | 6.95 | 4.17 | 1.00 | 6.5 | 9.9 |
| **A third of a round trip, up to 0.9 ms** | 5.16 | 3.60 | 0.78 | 6.6 | 9.6 |
| A half, up to 1.5 ms | 4.57 | 3.38 | 0.71 | 6.7 | 9.6 |

| Gateways on other machines | Gateways' cores | Nodes' cores | Both, against 0.2 | p50 ms | p99 ms |
|---|---|---|---|---|---|
| Release 0.2 | 4.07 | 4.24 | 1 | 14.0 | 24.8 |
| **A third of a round trip, up to 0.9 ms** | 3.64 | 3.77 | 0.89 | 11.6 | 24.2 |
| The same, and packing at agents for 1 ms | 3.82 | 3.54 | 0.89 | 11.5 | 21.8 |
| A half, up to 1.5 ms | 3.54 | 3.30 | 0.82 | 12.1 | 24.2 |

## The choice

A third of a round trip, up to 0.9 ms. On one machine that lies between the rows whose p99 is under and over that of 0.2.

Between machines a limit of 1.5 ms is cheaper at the same p99, and we meant to take it. But two of the relay's tests then fail. With junk among the writes, a node's next answer comes too late to show that the junk was merely
passed over, so races use up the hedges, and an ejected node never gets its trial. And two equal nodes' shares drift apart by a percent. The first must be mended before the gaps grow.

## The result

The code as it landed, against 0.2 on the same machines. Runs were 8 s and not the targets' 60. They were in turn, except that 0.2's first of each three is from the tables above, half an hour earlier. No write failed.

| | Release 0.2 | Today | Ratio of medians | Target |
|---|---|---|---|---|
| Nodes' and gateways' cores | 11.2, 11.6, 11.9 | 8.5, 9.1, 8.8 | 0.77 | 0.6 |
| p99 ms | 9.5, 10.0, 9.7 | 12.2, 10.7, 9.4 | 1.10 | 1 |
| Gateways on other machines: p50 ms | 14.0, 14.6, 14.7 | 11.6, 11.6, 11.6 | 0.79 | |
| The same: p99 ms | 24.8, 25.3, 24.7 | 20.6, 25.1, 22.9 | 0.92 | 0.75 |
| The same: p99.9 ms | 34, 33, 35 | 36, 42, 51 | 1.23 | |
| The same: longest wait, ms | 94, 65, 68 | 84, 131, 171 | 1.9 | |

With gateways elsewhere, agents now hedge 1 to 2% of the writes, against 0.3%, and the far tail is worse. That was not traced. Late datagrams that are repeated over TCP are the first suspect.

Both targets are **missed**. What is left of the processor time is mostly one packet to each host for each write. With gateways on other machines, the extra hop through the machines' user-space tunnel adds 5 ms to the median and
15 ms to the p99, and neither datagrams nor packing removes enough packets to change that. Those gateways cost less than the ones beside their hosts, which agrees with the profile's share for waking. We did not measure inside the tunnel.

## What else we found

- **A hot link never recovered from a pause.** A link could have 1,024 envelopes unanswered, and 500 more a second, whatever its rate. After a pause a hot agent repeats much of what it has in flight, which spent that, and being muted
  caused more repeats. With 33,000 requests a second on each link and all gateways stopped for half a second, three runs of three never recovered, and writes failed. Now each reply beyond 500 a second pays for one more envelope.
  The same case recovered within the second, in one run. One for every eight replies was not enough. Ordinary hosts and floods get what they did.
- **Junk kept a healthy node out of use.** A node whose last packet held junk was late for ever, so it was sent nothing, so it could not show that it was well. Wider gaps made a test meet that.
- **We lost a set of runs** by passing settings in the environment, which the benchmark clears for its gateways. Its default number of threads was also too few for these machines, and the fleet's own lateness then hid every difference.
