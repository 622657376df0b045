# A bad day's longest waits, and one rule for hedging

**Replaces** the probes, stalls and reluctance of [hedging](hedging.md).

## The problem

`bad-day.toml` asks that 99.999% of writes take under 50 ms. We expected the failovers to be the slow part. They were not: a killed or frozen node or gateway cost 20 to 30 ms.
The long waits came when a node *returned*, a spare was promoted or a thousand clones booted. For about half a second every stage was then slow at once, the fleet's own threads too.

The mesh's 11 cores were three quarters busy when calm. A snapshot, five checkpoints or the handshakes took 2 to 2.6 more, and the canaries saw stalls of 10 to 20 ms.
A thousand agents took that for their gateway's failure, and hedged 537,000 requests in 100 s. A packet costs a gateway as much as a write does, so that made the stall last. It did so with the logs in memory too.

- A link that missed a probe was relieved for free, in favour of standbys that "seemed well" because nobody had asked them.
- A link that had slowed down was hedged *sooner*, at a third of its mean.
- One late datagram moved its agent to TCP.

## The rule

**A late request is copied to a link with at most a third of its delay.** A link's delay is that of the oldest request that it holds, copies included. So in a shared stall, one copy
disqualifies each standby, and the relay stops. Nothing is learned that could be stale at the next failure. This replaced the probes' history, the doubted and stalled states,
the rivals' latencies, the deviation, the counts of wins and losses, the hiccup's exception and two of the budget's rules.

These are the extra packets of one agent at 200 writes a second, when all its gateways hiccup, on the made-up clock:

| Hiccup | Before | The rule alone | **As it landed** |
|---|---|---|---|
| Delays of 20 ms for 100 ms | 19 | 10 | 4 |
| 40 ms for 300 ms | 38 | 25 | 5 |

The rule alone leaked, since the usual time rose during the hiccup until every standby's delay looked small. It now rises slowly, and a reply's delay wears off at half speed.
A gateway also gets no second copy while the answer to its first is nearly due.

| Not built | Why |
|---|---|
| Move everything when late, and double the patience after a needless move, as TCP does | Jitter then slows the next real failover, which a test forbids. |
| Let agents wait 20 ms | Every frozen gateway would cost more. |

## What the simulator found

- A quiet gateway spent its budget on boots that waited for an election, and a write then took 153 ms. Three tenths are now kept for requests that are 25 ms late.
- One such boot, copied to every sound node, made them all look late, and a write took 101 ms. An idle node is now forgiven after one timeout.
- One long case of 1,124 gave 211 ms before that last fix. A copy went unwatched if its first link redirected the request, as [a later replay](bugs/K125-two-failures-went-away-untraced.md) showed. That is mended too. The worst of them now takes 25 ms.

## Results

Each fault of the bad day once, 7 or 8 s apart, at its full load on 31 cores of a virtual AMD machine. **Each row is one run**, and the ten-minute workload itself was not run. No call failed.

| | p99.9, ms | p99.999 | Longest | Agents' hedges | Fleet's lateness at p99, ms | CPU that the host withheld, s |
|---|---|---|---|---|---|---|
| a7bef00c, with `--breakdown` | 94 | 155 | 188 | 537,000 | 1.5 | 1.4 |
| The rule, a beat of 0.4 ms and a cheaper fleet, with `--breakdown` | 51 | 77 | 98 | 215,000 | 0.5 | 3.7 |
| Also rarer races of slow links, today's beat and the node's new loop, without it | 33 | 63 | 74 | 105,000 | 0.3 | 2.5 |

So **99.999% within 50 ms is missed**. In the last row 2,486 writes took longer, all after a node's return. No other fault cost over 37 ms.

These had only the three returns and the clones, so their shares are worse. All had `--breakdown`.

| | p99.9, ms | p99.999 | Longest | CPU-µs a write |
|---|---|---|---|---|
| Today's relays, the node's old loop | 74 | 107 | 119 | 38.5 |
| **With its new loop** | 39 | 57 | 65 | 34.1 |
| And agents never hedge a late request | 33 | 62 | 80 | 34.1 |
| Or all gateways use one voter | 59 | 91 | 102 | 28.8 |

The first row is no better than the earlier 77 ms, so runs vary by at least that much. What agents still add is within it: fewer hedges would not reach the target. A snapshot's window
of 2 parts in place of 8 did not help either (98 ms, with the old loop).

## What is left

The slowest writes start 30 to 150 ms after a node is launched, and again at about 0.6 s. Then the shared disk stalls for 10 to 25 ms and the cores for 10 to 15. We have not traced what the new node does in those moments.
The first suspect is that it fills two segments and writes its checkpoint at full speed, megabytes at a time. On separate machines none of that would touch the other nodes.

## Failovers

The longest wait in ms, on a busy machine at real-time priority, with the logs in memory and a tenth of the load (a twentieth for the far zones). Release 0.4 has the older fleet.

| | Release 0.4 | Today's relays |
|---|---|---|
| `gateways` | 20 | 20 |
| `far-zone-freeze` | 42, 48, 43 | 53, 42, 46 |
| `stutter` | 17 | 13 |
| `two-nodes` | 15, 13, 15 | 44, 14, 77 |
| `relay-links` | 17 | 15 |

The 77 and the 53 came with stalls of the machine, of 70 and 14 ms. The 44 of `two-nodes` fell between two faults, and has no known cause. Between far zones the p99.9 **got worse**, from 31 to 41 ms,
since each request now waits until it is late itself. Agents also hedge more while a gateway gets round a node, though under 1% of their writes outside the far zones.
