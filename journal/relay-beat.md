# A fixed beat for a relay's packets

**Replaces** the gap that [gateways' turns](gateway-turns.md) chose.

## The problem

A busy relay sent a packet every third of a round trip, and up to every 11 ms as the cell fell behind. The round trip included the nodes' own
gathering, so each timer stretched the others. And a stalled cell made its relays count as busy, which delayed the requests of every other cell.

## The roofline

A host makes 200 writes a second, so a gateway must take one datagram and send one for each write. All else can be shared by a beat's worth of writes.
These are from `perf` and from runs with different beats, on a virtual 32-core AMD machine.

| Cost | Size |
|---|---|
| For each write: a datagram in and out, with the receiver's half of loopback | About 4 µs |
| For each write: our own code, spread thinly over cache misses | 1 to 2 µs |
| For each wake-up: leaving idle, cold caches, a TCP packet each way, and waking the node and the hosts' threads | About 90 µs |

So a gateway that takes `r` writes a second and wakes every `t` costs about `5.5 µs + 90 µs / (r t)` a write, and adds `t / 2` to the wait. At 25,000 a second, halving a beat of 0.6 ms
buys 0.15 ms for 6 µs. The kernel has 71 to 78% of the time. **There is no setting that is both quicker and cheaper by much**; only fewer, fuller gateways are.

## The rule

A relay sends at once, unless four requests or more came in the last millisecond and four are unanswered. It then sends when the last ones are answered,
or when something wakes it 0.6 ms after its last packet, or at 1 ms. The cell's speed and distance do not enter.

One run of 4 s each, with the nodes of a7bef00c. The host withheld under a second of CPU. The rows marked * are from a later hour, with the new hedging too.

| Beat, µs | 400,000 a second from bare sessions, 8 gateways: p50 ms | Gateways' CPU-µs a write | With the nodes' | 100,000 from whole programs, 4 gateways: p50 ms | Gateways' | With the nodes' |
|---|---|---|---|---|---|---|
| The old gap | 4.32 | 4.3 | 14.6 | 3.02 | 12.2 | 42.3 |
| 200 to 300 | 3.21 | 7.9 | 20.7 | 2.77 | 19.9 | 58.3 |
| 300 to 500 | 3.23 | 6.4 | 17.6 | 2.81 | 16.3 | 51.4 |
| 400 to 800 * | 3.50 | 4.9 | 15.7 | 2.81 | 13.8 | 45.7 |
| 500 to 800 | 3.55 | 5.3 | 16.4 | 2.77 | 13.1 | 41.0 |
| **600 to 1,000** * | | | | 2.80 | 11.8 | 39.0 |

The fleet's p99 was 0.2 to 0.3 ms late, but 2.5 ms in the smaller run at 500 to 800. We expected a quick beat to pay, and wrote 300 µs first. It only moved the wait to the node's next sync.

We also thought of sending once the gathered requests' waits add up to a packet's price, which is the best rule if waits and CPU trade linearly. It gives a gateway with ten cells fuller
packets. But it needs a second rule for lone requests, and was not built.

## Datagrams stay

With the beat at 400 to 800 µs, one run each:

| | Datagrams | TCP alone |
|---|---|---|
| 100,000 a second from whole programs: gateways' CPU-µs a write, and p50 ms | 13.8, and 2.81 | 16.3, and 2.86 |
| 400,000 from bare sessions | 4.9, and 3.50 | 4.8, and 3.62 |

They save 15% of the gateways' time where hosts send one write at a time, as real ones do. That is as much as a beat 0.2 ms longer would. Our first comparison showed no difference at all,
because the trial's switch had reached the gateways and not the agents.

## Our own code

The costliest function, at 2% of a gateway's time, noted each answer in its client's own queue, which was always cold. All clients now share one queue. The gain is too small for a run to show.
No other function has over 1.3%.
