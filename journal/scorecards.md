# Targets met and missed

These are the verdicts on the runs that [the performance page](../docs/understand/performance.md) reports, and the
comparisons with release 0.1 (`peers/release-0.1` at cda02ae), which ran in turn on the same machines.

## Poor links, on separate machines

The targets are no failed call, a longest wait of 50 ms, a p99 over the fault within 1.25 times the steady one, and boots within 1 s. Each fault struck three times within one run, and not in three runs.
Followers, zones and the gateway are at "Dial one more gateway when one fails, and not all of them", and the rest at "Pace every drain in a cell of a million records". The last two rows are older,
from "Let dev recover when only a holder's record has the confirmation". The machines' own noise reached 49 ms in a run with no fault of a node.

| Target | Result |
|---|---|
| No call fails, and a boot takes at most 1 s | Met: 467 ms at most |
| One cut link; a cut between zones | Met |
| The leader is cut off, flaps, is throttled or slows down | Met in all 19 strikes |
| A follower likewise | Met in the 16 that were meant. A slip in the script aimed 15 more at one node, which had probably ceased to lead. Two of those **missed**, at 56 and 59 ms, on one machine of the fleet. Slowing was tried once. |
| A gateway that stutters | Met: 28 to 38 ms, where it was 148 to 306. In three more, on a build with tracing, it was 28 to 41 ms and one p99 was 1.41 times. [Hedging](hedging.md#after-a-hiccup) has the causes. |
| Two nodes cut off | The 50 ms is met, and the p99 **missed** once, at 1.33 times. Three earlier strikes gave 68, 38 and 56 ms, and 2.15, 1.14 and 1.46 times. |
| Two nodes that flap | **Missed**: 52 to 60 ms, and one p99 of 2.26 times. Three earlier strikes gave 51, 59 and 41 ms. In two of the last three, the agent hedged after 15 ms to a gateway that then lost 13 and 24 ms more on a troubled node. [Three changes](hedging.md#the-slowest-1) were tried in the simulator, where the longest wait is 24 ms. |
| With 10 ms between zones, a zone freezes | **Missed**: 77 to 96 ms, against 34 with no fault and 103 at release 0.2. Two of the three slowest writes were won by an agent's hedge, sent after 23 ms, that then crossed zones itself. Why their own gateways were slower still was not traced. One change was tried, on the made-up clock, where this takes 44 ms. |
| The steady write is no slower | The p99 was 17.9, 13.8 and 11.0 ms, in turn with release 0.2's 13.6, 15.2 and 11.5. The first pair is worse, and the medians are equal. |
| 40,000 volumes serve within 10 s of `recover apply` | Met: the full rate within 3 s. That benchmark restarts a program at its next call, so the 1% that made none booted only at the end. |

## The cost of Keyhold's load, on separate machines

Three runs of 8 s each, not 60. [Gateways' turns](gateway-turns.md#the-result) has the figures and the designs that were tried.

| Target | Result |
|---|---|
| 0.6 times 0.2's processor time, with a p99 no worse | **Missed**: 0.77 times, and the p99 was 1.10 times |
| With gateways on other machines, 0.75 times 0.2's p99 | **Missed**: 0.92 times. The median is better, and the slowest 0.1% worse. |

## The highest rate, on separate machines

These are at "Let more rounds share their packets with votes", with the driver, in new cells and for 8 s. The bound was a p99 of 11.1 ms. [Fewer wake-ups](pacing-a-node.md#on-separate-machines) has the trace and what was tried.

| Target | Result |
|---|---|
| 2.5 times 0.2's rate within the bound | **Missed**. Release 0.2 reaches the bound at about 800,000/s. Today's code is within it at 1,000,000/s, in one run with half the senders, and over it at 1,500,000/s. So the gain is under 1.9 times. |
| 4,000,000/s within the bound, or else on the fewest cells that can | **Missed**. A bare echo of the same bytes is over the bound too, with 32 senders or more. Cells on machines of their own were not tried, and two on the same machines collapsed. |

## Storms and floods, on separate machines

The first two runs are at "Let a host wait for a slow welcome without probing or leaving its gateway". The third, and the overloads, are at "Log every
value of a batch again". Ratios are of each second's p99 to the steady one of the same run, and the target is 1.25. With no fault, single seconds reached 1.2
to 1.8 times. [Boot storms](boot-storms.md) has the changes.

| Target | Result |
|---|---|
| 15,000 boots at once, within 5 s | Met: 3.8 s, also with two nodes frozen |
| Others' p99 meanwhile | Met in the third run. The first two **missed** it in the storm's first second, at 1.5 and 1.4 times. All other seconds are at 1.0 to 1.2. |
| Likewise, with two nodes frozen | **Missed**: the worst second is at 3.2, 1.4 and 1.4 times. It was 2.6 to 4.9. In the first two runs, the frozen nodes alone cost 1.2 to 1.5. |
| A node that wakes costs at most 50 ms | Met: 27, 22 and 18 ms. It was 109 to 189. |
| One host floods with valid boots or alarms | Met in two runs, at 1.0 and 1.1 times. In the second, the flood's seconds were up to 1.3 times, and no worse than the seconds before it. |
| Twenty hosts flood with junk | **Missed** in the flood's first second, at 1.7, 1.3 and 1.6 times. Of the other six seconds, one missed. |
| Twenty hosts flood with valid boots | **Missed**: 2.1, 1.9 and 1.9 times in the worst second |
| Floods of all kinds while the leader freezes | **Missed**: 1.5, 1.3 and 1.5 times in the worst second |
| Boots at three times capacity: 80% of it is completed, and no launch fails | Met by the benchmark's own measure. 120,000 at once booted at 15,200 a second, in one run. Offered at 60,000 a second, they booted at 16,600, 13,700 and 14,100, and none failed. All of these include about two seconds of pacing. Without those we estimate 18,000 a second or more, of which two runs are under 80%. No overload outlasted the timeout. |

In the runs with a breakdown, the slowest hundredth of the writes spent 6 of their 16 or 17 ms between gateways and nodes, against 2 ms for all writes, and
only 1 ms more inside a node. The flooders share their machines, and a network in user space, with gateways. We did not separate that from the floods' own harm, so these misses are
located but not fully traced.

## Ten million records, on separate machines

[The runs](dormant-records.md#on-separate-machines) were shorter than the targets' minute, and release 0.2 did not run in turn with them.

| Target | Result |
|---|---|
| A node that kept its disk votes within 5 s, on a link of 50 MB/s | Met in four runs of five: 3.2, 2.5, 2.7 and 2.8 s, after 4 to 40 s down. **Missed** in the only one with a whole minute down: 7.3 s, by a node that died before it had a checkpoint of the last 650,000 records. Release 0.2 took 18 to 23 s on other machines. |
| `tenfold.toml` within the bound, on one cell | **Missed**. In one run with the driver, the cell acked 3,890,000 a second with a p99 of 1 s, and 0.5% failed. Requests queue in front of the core's thread. The real fleet needs about 35 machines, and has not run it. |
| No wait over 50 ms when a node loses power and rejoins, at 80% of the highest rate | **Missed**: 53 and 52 ms at 800,000 a second, each in the drain. With these records that rate is already outside the bound. |

## On separate machines, at release 0.2

| Target | Result |
|---|---|
| 2,000,000 writes a second with the p99 under 10 ms, 20 to 30 times etcd, and at most 12 CPU-µs a write | Met with Keyhold's fleet. A fleet five times as large just misses the p99 and the CPU time. |
| 4,000,000 a second from several cells, and 1.8 times one cell's rate at the same p99 | Met if each machine's hosts use one cell |
| One failed node or gateway: no wait over 30 ms, and each second's p99 within twice the steady one | Met |
| A zone loses power: other zones wait at most 50 ms, and its programs boot within 5 s | Met |
| Overload, floods, a slowed node, and a power cut of everything | Met |
| With 10 ms between zones, a p99 of at most half of release 0.1's | **Missed** narrowly: 0.51, 0.50, 0.52 |
| With real host disks, a p99 of at most two thirds of release 0.1's | **Missed**: 1.02, 0.82, 0.76 |

| Load | p99, ms | Release 0.1's p99, ms |
|---|---|---|
| 400,000 writes a second, with real host disks | 10.6, 6.5, 6.5 | 10.4, 7.9, 8.6 |
| 400,000, with 10 ms between zones | 16.5, 16.4, 17.0 | 32.6, 32.5, 33.0 |
| 2,000,000 | 8.6, 8.0, 8.7 | 10.4 at 700,000 a second |

When release 0.1's leader froze, the longest wait was 179 ms and that second's p99 was 139 ms. With no distance between
zones, both releases make two round trips and two syncs, and those are most of a write's wait.
[Two million writes a second](two-million.md) has the breakdown, and what was tried.

## On one machine

Each workload ran three times at full load, and all three runs are given in order. During the first, the machine's own
host took away 0.6 of a core on average. Each half-load figure is from one run. `far-zones` had six gateways.
[The targets on one machine](one-machine-targets.md) traces the misses.

### Without faults

| Workload | Figure | Full load | Release 0.1 | Half load | Release 0.1 |
|---|---|---|---|---|---|
| `keyhold` | p50, ms | 10.1, 7.0, 4.7 | 4.0, 4.1, 3.7 | 2.9 | 2.5 |
| | p99, ms | 31, 27, 15 | 8.6, 8.3, 7.7 | 4.3 | 4.4 |
| | Longest wait, ms | 64, 60, 39 | 23, 17, 17 | 8 | 9 |
| | CPU-µs a write, gateways included | 22.9, 24.7, 25.0 | 25.4, 25.3, 25.3 | 38.3 | 38.7 |
| | Largest node, MiB | 81, 80, 79 | 74, 75, 74 | 57 | 58 |
| `reads` | p50, ms | 3.7, 2.5, 1.7 | | 1.0 | |
| `far-zones`, 20 ms apart | p50, ms | 35, 28, 28 | 51, 50, 51 | 24 | 47 |
| | p99, ms | 97, 54, 52 | 79, 68, 68 | 29 | 63 |

In one run each, `idle` had a p50 of 1.7 ms and used 0.27 of a core (release 0.1: 1.5 ms and 0.21), and `hot-volume`
acked 50,000 writes a second on one volume with a p99 of 2.7 ms.

### Through faults

| Workload | p99, ms | Longest wait, ms | Half load: p99; longest |
|---|---|---|---|
| Release 0.1 loses its leader (`failover`) | 129, 117, 121 | 247, 213, 239 | 101; 203 |
| `one-node` | 86, 23, 21 | 170, 73, 57 | 6; 38 |
| `two-nodes` | 111, 30, 22 | 204, 211, 46 | 9; 45 |
| `gateways` | 42, 32, 34 | 278, 134, 164 | 11; 77 (not shortened) |
| `restart` | 40, 26, 32 | 79, 85, 65 | 15; 60 |
| `zone-outage` | 216, 258, 195 | 698, 820, 890 | |
| The same on release 0.1 | 313, 220, 261 | 1,065, 467, 893 | |
| `paused-owner` | 98, 81, 93 | 338, 328, 268 | |
| The same on release 0.1 | 138, 58, 107 | 443, 170, 281 | |

### Targets at full load

| Target | Result | |
|---|---|---|
| No write fails when nodes or gateways do | None failed | Met |
| The longest wait is then a fifth of release 0.1's with a lost leader | 0.24 to 0.69 for one node, 0.19 to 0.99 for two, 0.63 to 1.13 for gateways | **Missed** |
| The p99 is then within 1.25 times the steady one | 0.8 to 2.8 times for one node, 1.1 to 3.6 for two, 1.2 to 2.3 for gateways | **Missed** |
| With 20 ms between zones, a p99 of 0.55 times release 0.1's | 1.22, 0.80, 0.77 times; 0.46 at half load | **Missed** |
| With no fault, a p99 no worse than release 0.1's | 3.5, 3.2, 1.9 times; 1.0 at half load | **Missed** |
| CPU time for a write within 1.15 times release 0.1's | 0.90, 0.98, 0.99 times | Met |
| A confirmed read's p50 within 0.6 times a write's | 0.37, 0.36, 0.36 times | Met |
| A restarted node votes within 1 s | 0.27, 0.24, 0.31 s in `restart` | Met |
| | 1.5, 1.6, 1.3 s while 15,000 programs boot | **Missed** |
| No write waits over 25 ms during a restart | Up to 85 ms | **Missed** |
| 15,000 programs boot within 5 s | 4.3, 3.6, 3.8 s | Met |
| They boot as quickly as on release 0.1 | It takes 2.6, 2.9, 2.6 s | **Missed** |
| No other write waits over 50 ms while they boot | Up to 890 ms | **Missed** |
| Beside 20 flooding hosts, others' p99 at most doubles | 2.8, 3.1, 3.7 times; 2.5 at half load | **Missed** |

## Through each interface

| Target | Result |
|---|---|
| A put from C within 1.05 times Rust's | Met: at most 1.04 |
| A put from Python within 1.2 times Rust's | Met: at most 1.02 |
| 64 callers from C reach 0.8 times Rust's rate | Met: 0.94 to 1.09 |
| 64 callers from Python reach 15 times one caller's rate | Met by threads, at 18 to 35, and by `asyncio`, at 26 to 52. [**Missed**](many-callers.md#large-values) by both for values of 50 kB, as by Rust. With 1,000 of them they reach 7 to 8. |
| Their p99 is within 10 times one caller's median | Met in every language, at 2 to 9. **Missed** for 1,000 values of 50 kB, at 18 to 35, and by threads for one such value. A run beside compilers, at a load of 50, missed it elsewhere too. |
| A one-row commit within 1.5 times a put | At the limit: a statement takes 1.47 to 1.49, but 1.51 and 1.52 from Rust and C in a database of 200 MiB, which is **missed**. It is confirmed and then committed, so it takes two round trips. A closure takes one. |
| A bulk load within 1.25 times plain SQLite | Met for large rows, and for 400,000 small ones from C and Python. [**Missed**](sqlite-speed.md) for those from Rust, at 1.39, and for 10,000 rows, at 1.30 to 1.47. |
| 64 SQLite connections reach 10 times one connection's rate, with a p99 within 10 times its median | On a busy machine, the rate is met from Rust and C by statements, closures and updates inside `BEGIN`, and by Python's statements in 11 runs of 12. **Missed** by Python's closures, at 4.7 to 6.0, or 7.5 to 8.5 on a shared connection, and in most runs by Django. The p99 is met in most cases from Rust and C. It is **missed** by C's closures on one row, by Rust's updates inside `BEGIN` on one small row, and mostly from Python. |

The causes are traced for [the loads](sealed-sqlite.md#bulk-loads) and [the connections](sqlite-connections.md).
