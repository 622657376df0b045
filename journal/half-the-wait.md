# The last of the wait at full load

## The problem

With [few coordinators](few-coordinators.md), the median at Keyhold's load was 0.61 of release 0.4's, at 1.01 of its processor time. The targets are 0.5 and 1.

Figures are from virtual AMD machines of 32 cores. 459a610c, 58e83b7d and 01a98b99 have every variant behind a setting, and `trial.py`, which alternates them within one run.
**No trial at full load had a quiet host,** and one setting's median varies by about 0.3 ms even in the best. Processor times are much steadier.

## What a profile and a trace showed

| CPU-µs a write | | |
|---|---|---|
| Gateways | 12.0 | Sending replies 4.9, our own code 4.3, the nodes' links 1.1, reading requests 0.8, sleeping 0.6 |
| The nodes' main threads | 7.8 | **Three** polled all the time, where the rule means two. A coordinator's own work is about 1.2 for each of its requests. |
| The logs' threads | 3.0 | |
| Tips | 0.8 | |

A gateway's own code is mostly cache misses, on memory that it wrote 2 ms before.

Three bare logs that each sync 40 KiB without a pause take 0.25 to 0.3 ms a sync, and a write waits 0.4 to 0.5 ms for all three. That is 1.6 syncs, since it must first wait for the next to start.
A trace of system calls under load showed why ours wait 1.2 ms. The write takes 0.14 ms and the sync 0.27 at the median, since five logs share the disk and each call ends in a wake-up.
Between them lie 0.13 ms of coding, sealing, hashing and checks of the files, and on the third voter the core's turn as well. So a period is 0.55 to 0.7 ms, and the slowest of three sets the wait. No one part is large.

## What was built

- **Two coordinators stay two.** An idle node is timed by one request a second, and a lucky one made the busy coordinator seem slow. It must now beat that coordinator's recent best.
  And a busy coordinator's probes queue, so after 16 s some gateways took it for a farther zone. A distance is now the shortest of a minute's probes.
- **Doors return to the core.** Each of two coordinators was just under the limit, so one burst sent its doors to their threads for good. They now return at nine tenths of the limit, unless the voter stores over 1,000,000 advances a second.
- **A gateway sends its replies before it reads requests,** and reads those that came meanwhile. The earlier trial of this order did not, and gained nothing.
- **A gateway loads a whole packet's state at once,** keeps a request's body in its entry, and spares the kernel the numbering of datagrams.
- **A busy relay wakes on the core where it slept.** Linux woke it on the core of the coordinator that had sent the packet. This matters only where a gateway shares a machine with a node, and was [taken out again](#the-release).
- **The log's shortest period** is 0.25 ms and not 0.4. Its thrift after stalls starts at 1 s and not 60: we saw a neighbour's three hiccups give every larger frame a second sync.
- **No polling while rounds take over 5 ms.**

## What each change gains

Each row compares one setting with its opposite, in one run. The hosts of A and B withheld 10 and 89 s. C ran at real-time priority on a machine that was compiling.

| Change | Run | p50 ms, without and with | CPU-µs a write |
|---|---|---|---|
| Two coordinators, not three | B | 6.7, 5.3 | 23.2, 21.9 |
| Judging by the recent best | C | 3.44, 3.22 | 21.6, 21.0 |
| No near node seems far | C | 3.46, 3.22 | 21.6, 21.0 |
| Doors with the core | A | 4.53, 4.06 | 25.0, 23.8 |
| Replies first | A; B; C | 4.17, 3.69; 5.8, 5.3; 3.69, 3.22 | 24.4, 23.4; 22.2, 21.9; 22.4, 21.0 |
| Loading a packet's state at once | A; C | Within the noise | 24.9, 24.4; the gateways' 12.5, 12.2 |
| Unnumbered datagrams | The profile | | 0.1 less |
| The same core | B | 6.05, 5.34 | 21.9, 21.9 |
| A shorter period | A, with none; C | 4.26, 4.09; 3.44, 3.22 | The same |
| All of these | B | 8.45, 5.34 | 24.2, 21.9 |
| All but the same core | C | 3.89, 3.22 | 24.4, 21.0 |
| Likewise, at a quarter of the load on a quiet host | | 2.07, 2.14 | 39.9, 38.7 |
| No polling, in `far-zones.toml` at a twentieth | C, one run each | 26.2, 27.0 | 183, 160 |

With the same core, the time that the nodes' main threads waited for a core fell by half. At a quarter of the load it gained nothing and cost 1 µs, so it starts at 48 unanswered requests.
The bodies in their entries and the shorter thrift were not timed by themselves.

## What did not help

- **One coordinator** costs only 20 µs, but its core is full: 3.6 to 3.8 ms against 2.9 to 3.3.
- **A second sync in flight.** With three bare logs it made each sync slower, and the wait 0.45 to 0.5 ms. Four or five logs, of which the quickest three count, were no better.
- **`RWF_DSYNC`** saved 0.01 ms of a bare wait, and polling for the write 0.03. Neither was worth a second way to write.
- **The same core for the nodes' threads,** short time slices, huge pages for gateways, voters that never nap, and a quicker or slower beat were all within the noise. The quicker beat cost 1 to 2 µs.
- **No late copies** would save about 1 µs and 0.3 ms. They are kept for recoveries.

## The result

cda02ae and 3aef36b6 ran in turn, with the [earlier commands](few-coordinators.md#the-result), for 3 to 5 s each. The host withheld 11, 3 and 1 s from 0.4's three sets, and 5, 1 and 11 s from the new ones.
No write failed, and there was no election or violation. That build came before the rule by which a relay that wakes late leaves its core, and before the rule for slow networks.

| | Release 0.4 | Now | Ratio of medians |
|---|---|---|---|
| Full: p50 ms | 7.2, 6.1, 5.3 | 3.4, 2.9, 5.1 | 0.57, **missed** |
| p99 | 40, 56, 14 | 23, 6.2, 42 | 0.56, **missed** |
| The fleet's lateness at p99 | 8.6, 5.7, 1.1 | 0.5, 0.2, 8.6 | |
| CPU-µs a write | 23.1, 23.4, 22.8 | 22.2, 20.9, 24.8 | 0.96 |
| With no flags: p50 | 6.9, 6.8, 12.9 | 3.5, 3.2, 4.4 | 0.50 |
| p99 | 92, 134, 217 | 7.6, 6.5, 68 | 0.06 |
| Lateness | 26, 82, 188 | 0.2, 0.2, 28 | |
| CPU-µs a write | 21.9, 21.5, 22.7 | 19.0, 18.6, 20.6 | 0.87 |
| Quarter, one run: p50; p99; CPU-µs | 3.9; 9.6; 43.9 | 2.2; 4.3; 41.5 | 0.57; 0.45; 0.95 |
| 2,000,000 a second: p99 | Not run | 16.6, 11.4, 1,212 | **Missed** |
| Lateness | | 0.5, 0.5, 1,122 | |
| Far zones at a twentieth, one run: CPU-µs; lateness | 135; 0.3 | 207; 6.1 | **1.53** |

- The quietest run of each build at full load gives 0.55 for the median, 0.45 for the p99 and 0.92 for the processor time. So these changes gain less on a quiet host than on the trials' busy ones.
- With no flags, 0.4's fleet was far behind. That flatters the ratios, which do not show that the mesh met its target.
- At 2,000,000 a second, ea9a7ce0 had a p99 of 8.3 to 10.6 ms on another host. The two builds did not run in turn, so **a loss is not ruled out.** The doors' new limits are the first suspect.
- Far zones still cost more than in 0.4, so polling was not the main cause. The next suspect is that rounds and syncs are more frequent.

## The release

32aecd21 then ran four builds in turn, three times: 0.4, the build before this page (5ba3a74b), and the last one with and without the same core. Its `trial/run` has the commands.
The host withheld 405, 28 and 2 s from the rounds, so the first says nothing. No write failed. That first round had one election, with the same core at 2,000,000 a second.

| | 0.4 | 5ba3a74b | The same core | Without it |
|---|---|---|---|---|
| Full: p50 ms | 63, 13.9, 5.2 | 36, 3.4, 3.1 | 66, 3.2, 3.0 | 37, 2.9, 3.0 |
| p99 | 203, 78, 41 | 108, 7.2, 5.9 | 161, 9.4, 6.0 | 125, 6.1, 5.4 |
| CPU-µs a write | 20.2, 23.0, 23.1 | 23.3, 22.8, 22.8 | 22.5, 21.8, 20.6 | 22.8, 20.5, 20.6 |
| Lateness | 124, 22, 3.3 | 12, 0.2, 0.3 | 45, 0.3, 0.3 | 14, 0.2, 0.3 |
| 2,000,000 a second: p99 | 309, 14.8, 11.6 | 729, 7.2, 7.7 | 379, 10.2, 5.6 | 159, 7.7, 5.5 |
| Quarter: p50 | 4.0, 3.3, 3.3 | | 2.3, 1.8, 1.8 | |
| CPU-µs a write | 46.5, 38.0, 38.6 | | 40.3, 40.3, 38.2 | |

- **The same core had the worse p99 in all six pairs, so it is gone.** Its one gain had come from a starved host, and it had already needed a second rule for [bursts](bad-day.md#the-spare). The quarter ran only with it, where it seldom acts.
- The highest rate is no worse than before this page. It meets its 10 ms in the two rounds that had their cores.
- In the quiet round, the median at full load is 0.58 of 0.4's, so **half is missed**. The processor time is 0.89. So this page's changes saved a tenth of the processor time, and hardly any of the wait.
  Half would be 2.6 ms, and the skeleton takes 2.4 on this kind of machine.
