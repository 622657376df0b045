# Few coordinators, and late copies

**Replaces** the equal turns of [gateways](gateway-turns.md), and the [fixed beat](relay-beat.md).

## The problem

After [one rule for batching](one-batching-rule.md), the median was still 0.90 of release 0.4's at Keyhold's load and 0.76 at a quarter of it. The targets are 0.5 and 0.6, with no more processor time.
Five voters coordinated, so five streams of rounds kept five logs syncing and every thread waking. That left no processor time with which to buy a quicker beat.

The figures are from virtual AMD machines of 32 cores. *Full* and *quarter* are as on that page. Settings changed within one run, in slots of 0.3 s, and each figure is the median of three or four slots.
3834d47f and 90cdc993 have the settings and `trial.py`, which runs them.

## Where the wait goes

Mean ms. The hosts' sync took about 0.48 ms in the quarter's run and 0.33 in the full one.

| Stage | Quarter, before | After | Full, before | After, with one coordinator | The skeleton, full |
|---|---|---|---|---|---|
| The host's sync, and the fleet | 0.67 | 0.66 | 0.57 | 0.60 | 0.33 |
| To the gateway and back, with its beat | 0.64 | 0.40 | 0.88 | 0.85 | |
| To the coordinator and back | 0.46 | 0.23 | 1.07 | 0.78 | |
| In the coordinator, and to the voters and back | 0.09 | 0.08 | 0.39 | 0.39 | |
| The last needed sync, with the wait for its start | 0.85 | 0.72 | 1.48 | 1.30 | |
| **The median** | 2.69 | 2.06 | 4.22 | 3.65 | 2.38 |

At the full load no stage is a timer any more. The fleet and the mesh keep 23 of the 32 virtual cores busy, and each hop waits for a turn that is under way. A gateway is two thirds busy, and two thirds of that is the kernel's.
Three logs that sync 48 KiB each take 0.29 ms on the idle machine. So on this kind of machine half of 0.4's median is close to the skeleton's own, which has no cryptography, no state and bare sockets for hosts.

## What was built

- **Duties.** Each node tells its relays its place and its load. A relay uses as many of its nearest nodes as the sum of their loads needs. The sum does not depend on the relays' choice, so nothing swings.
  A packet counts as 25 requests, because on separate machines one node's network fills long before its core does.
- **Late copies.** From 20,000 advances a second, a round goes to three voters, the same for all coordinators. The other two get about 10 ms of rounds at once. Three copies [had been refused](pacing-a-node.md) for the sake of recoveries, and this keeps five.
  Reads always go to a near majority first.
- **A beat that follows the work:** 0.3 ms for each packet of the last beat and 12 µs for each request, or one and a half round trips, up to 1 ms. So many cells or a slow network keep the old beat.
- **Rounds hardly gather** on a quick network: a third of the network's part of a round's time.
- **A busy coordinator polls** for 0.15 ms before it sleeps, and its log's thread takes no turns.

No safety rule or message between nodes changed. A late copy is a slow message, and a duty goes only to a relay that asks.

## What each change gains

At a quarter of the load, in one run. The host withheld 39 s from it and the run before it together. Each row adds to the one above, down to the bold one.

| | p50 ms | p99 ms | CPU-µs a write |
|---|---|---|---|
| Every voter coordinates | 2.69 | 3.9 | 38.8 |
| One coordinator | 2.59 | 3.6 | 35.4 |
| Late copies | 2.64 | 4.0 | 32.5 |
| A gateway sends whenever an answer wakes it | 2.54 | 3.7 | 32.3 |
| Rounds hardly gather | 2.46 | 4.1 | 32.1 |
| A beat of 0.5 ms | 2.25 | 3.2 | 35.2 |
| The coordinator's log takes no turns | 2.21 | 3.4 | 37.3 |
| **The coordinator polls** | 2.06 | 3.1 | 38.1 |
| That, with a beat of 0.25 ms | 1.93 | 3.0 | 40.1 |
| With one round open at a time, as in the skeleton | 2.45 | 3.7 | 37.0 |
| With the gateways in step with that round too, and no short beat | 3.02 | 4.5 | 30.1 |
| With no late copies at all | 2.08 | 3.2 | 38.7 |
| With every round sent to all five | 2.13 | 3.2 | 39.7 |
| With voters that do not nap | 2.21 | 3.3 | 42.6 |

So the first two changes buy no time themselves. They save 6 µs, and the beat and the polling spend it. At the full load one coordinator that sleeps was *slower* than five, 4.3 to 4.5 ms against 4.2, since its core was nearly full.
With polling it took 3.7 to 4.1. The landed rule gives that load two coordinators, to leave room for a bad day. Our one comparison of one with two was spoilt, since the host withheld 184 s.

On 21 separate machines, with a round trip of 2 ms, 90cdc993 had a p50 and p99 of 6.4, 11.3 and 6.5, 13.1 ms. In turn with it, 67a716b6 had 7.0, 13.0 and 8.4, 18.2. With 48 gateways in place of 16, both had a median of 10 to 11 ms.

## What did not help

- **The scheduler.** Threads seemed to wait for each other's cores. But with the quarter's median at 2.18 ms, pinning gave 2.16, short slices 2.21 and real-time priority 2.13.
- **Replies before requests** in a gateway's turn only moved 0.08 ms from one stage to the next.
- **One call that writes and syncs** saved 0.02 ms of 0.24 with three bare logs. It was not built.
- We found an extra write of the inode in the log's profile, and blamed our own `statx`. That already asks for no times.

## What the tests found

- The simulator gave a write of 77 ms behind a lone agent. A boot that had waited for an election made every sound node look delayed, so the next write was not hedged, and it had gone to the deposed leader, which now had the first place.
  An idle node's last delay now counts for little. The four worst of 1,300 such cases fell from 38 to 75 ms to under 16.
- With a quicker beat, an agent needed over 300 ms to pass two slow gateways, since the gap between its races doubled even when they were won. A win now resets it.

## The result

cda02ae and d276db21 ran in turn, three times. **The host was overloaded, so these runs settle no target.** It withheld 868, 546 and 397 s of processor time from 0.4's three sets, and 871, 289 and 141 s from the new ones.
That fell as time went on, which favours the new build, since it ran second. Its fleet is also cheaper. No run had a violation.

| | Release 0.4 | Now |
|---|---|---|
| Full: p50 ms | 2,556, 827, 121 | 322, 93, 152 |
| p99 | 4,260, 1,573, 365 | 1,024, 229, 436 |
| The fleet's lateness at p99 | 3,637, 1,245, 230 | 774, 88, 285 |
| CPU-µs a write | 27.3, 21.4, 19.1 | 20.0, 22.8, 23.0 |
| Quarter: p50 | 13.0, 7.1, 6.6 | 5.6, 2.6, 2.7 |
| p99 | 37, 20, 24 | 12, 5.1, 6.5 |
| Lateness | 3.8, 1.8, 2.8 | 1.8, 0.3, 0.5 |
| CPU-µs a write | 45.5, 47.9, 49.6 | 46.7, 45.9, 46.3 |
| 2,000,000 a second: p99 | 10,000, 8,978, 7,406 | 4,489, 2,916, 717 |
| Lateness | 10,224, 8,847, 7,242 | 4,260, 2,753, 610 |
| Failed writes | 372,485, 32,309, 24,588 | 0, 0, 0 |
| Quarter with as many reads, and each node paused in turn for 0.3 s: longest write | 120, 44, 43 | 23, 12, 11 |
| Reads' p50 | 7.6, 3.8, 3.0 | 3.3, 1.8, 1.4 |
| `far-zones.toml` at a twentieth: p50 | 26.4, 24.6, 24.7 | 24.3, 23.3, 22.7 |
| CPU-µs a write | 160, 162, 167 | **178, 203, 207** |

Each run had 2 s of warm-up and lasted 3 to 6 s, with the [fleet's `GLIBC_TUNABLES`](fleet-cost.md) for both builds:

```sh
b() { taskset -c 0-30 target/release/tallyguard bench --json "$@"; }
b workloads/keyhold.toml --mesh-cores 14 --gateways 8
b workloads/keyhold.toml --scale 0.25 --mesh-cores 12 --gateways 4
b workloads/keyhold.toml --scale 5 --mesh-cores 14 --gateways 0 --host-disk none --threads 16
b workloads/far-zones.toml --scale 0.05 --mesh-cores 12 --gateways 3
```

The quieter trials above say more, though they did not have the final constants or 0.4 beside them:

- **Quarter:** 0.77 of the earlier build, which was 0.76 of 0.4, so about 0.58 at the same processor time. That is at the target's edge, and **not shown**.
- **Full:** at best 0.86 of the earlier build, so about 0.8 of 0.4. **Missed.** What is left is the gateways' kernel time and a full machine.
- **2,000,000 a second:** a p99 of 8 to 12 ms in slots of 0.3 s with most settings, but 18 ms over that whole run. **Missed.**
- A small load across far zones costs about a quarter **more** processor time. We have not traced that. The quicker beat and the polling for lone calls are the suspects.

## Again, on a quiet host

ea9a7ce0 and cda02ae then ran the first three commands in turn, three times. [The earlier figures](earlier-figures.md#release-05-on-one-machine) have each run. These are the ratios of the medians.

| Load | p50 | p99 | CPU a write | Verdict |
|---|---|---|---|---|
| Quarter | 0.55 | 0.54 | 0.96 | Met |
| Full | 0.61 | 0.25 | 1.01 | The median is **missed**. The p99 is met, but 0.4's fleet was 1 to 6 ms late. |
| 2,000,000 a second | 0.53 | 0.55 | 1.12 | A p99 of 8.3, 8.8 and 10.6 ms, so met in two runs of three |
