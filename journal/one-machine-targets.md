# The targets on one machine

## The problem

Quorum writes took the leader out of a write. Their targets were set for one 32-core machine at Keyhold's 400,000 writes a second, in turn with
the leader's design (7d0a667). **Most of the targets for waits are missed there.** [The scorecards](scorecards.md#on-one-machine) have every
final run, taken on 2abea23. The trials below are single runs of 5 to 30 s, on 248d189 and 14bee2d. The same build's p99 varies by
a factor of two between runs, so they can show only large effects.

| At full load | p99 ms | CPU-µs a write | Longest wait when a node fails, ms |
|---|---|---|---|
| The leader (7d0a667), six gateways, on an earlier day | 5.4 to 6.9 | 22.4 | |
| Any node, untuned (61600d7), on that day | 32 to 42 | 26 | |
| The leader, eight gateways | 7.7 to 8.6 | 25.3 to 25.4 | 213 to 247 |
| Any node (2abea23), eight gateways | 15 to 31 | 22.9 to 25.0 | 57 to 170 |

## The steady p99

With eight gateways, the slowest 1% of writes spent 11 ms on the agent's link and 11 ms on the gateway's link, which both include the wait for the
gateway's thread. They spent 5 ms in the node, round and sync together. The kernel's `schedstat` shows why, in cores:

| | Fleet | Gateways, running | Gateways, waiting for a core | Nodes |
|---|---|---|---|---|
| The leader | 14.2 | 7.1 | 0.5 | 3.0 |
| Any node | 15.8 | 5.8 | 1.5 | 4.3 |

Five coordinators use more time than one, and agents that watch for late requests use more too. A gateway needs about 13 µs for each write whatever
we do, in a flat profile of the kernel's TCP code, so it catches up slowly after each wait. At half the load the p99s are equal.

| Tried | p99 ms | What it showed |
|---|---|---|
| Nothing, with six gateways | 54, 36 | The release had 19 on that noisy host. |
| Eight gateways | 28 | The release had 9. |
| No races against slow links; no hedges at all | 24; 24 | Agents hedge 3% of requests, but that is an effect and not the cause. |
| 2 ms of tolerance for distance (six gateways) | 31 | The load was already even: the busiest gateway had 5% more than the mean. |
| Rounds every 0.4 ms (six gateways); every 2.5 ms | 31; 32 | Fewer rounds saved at most half a core, and added their own wait. |
| Shorter gathering in gateways (six gateways); no rest between their turns | 28; 36 | No gain. |
| Each gateway pinned to a core, and the nodes on the other five | 34, 24 | The queue moved to the nodes. The release had 6.9. |
| 11 cores for the mesh; no split of the cores | 48; 66 | Worse. Without a split the release had 35. |
| At half load, every wait cut to about a quarter | 7.6, against 5.0 | It cost 11% more CPU time. |

None of these was kept, since separate machines want [fewer and fuller packets](two-million.md).

## Faults

**Nodes.** At full load, the slowest writes of `one-node` waited mostly in the fleet's own threads, on a host that was taking cores away.
At half load, with the workload at its full length, `two-nodes` had a p99 of 5.3 ms and a longest wait of 28 ms, of which a hedge took
about 13. The final, shortened runs at half load had 38 and 45 ms, and 60 ms in `restart`. Those were not traced. No fix was tried for
node faults beyond those for the steady load.

**Gateways.** The longest waits came when a gateway *returned*, and up to 267 ms of them passed before the fleet made the call. The benchmark forked
itself to confine the new gateway, which stopped all its threads. Now the child confines itself (2abea23). At half load the p99 went from
51 to 11 ms, and the longest wait from 163 to 77. The workload also left four gateways for a load that needs over five cores, so it now starts
eight. **Both are gains in the benchmark, not in the product.** The release's benchmark still forks, which counts against it in `zone-outage`.
What remains at half load comes when two gateways are killed, and the fleet's threads must move a third of their agents at once.

**Distant zones.** The round takes one crossing, 21 ms. The slowest 1% were 81 ms late in the fleet, which shares its cores with the proxies that
stand for the network. At half load the target is met. No separate fix was tried.

**A wave of boots.** The fleet is no longer late (2 ms for the slowest 1%), so the cause is now on the mesh's cores. Handshakes took 3.8 of the 12,
and the gateways waited for a core as long as they ran. The slowest 1% spent 218 ms on the two links. With the handshakes' threads at the lowest
priority and eight gateways, the longest wait was 625 ms against 1,272, which is about what eight gateways alone give (698 to 890).
With pinned gateways the nodes starved, and it was 1,766 ms.

**A flood** costs the nodes about two cores, for handshakes and for reading junk, and again the gateways wait. Pinned gateways made the others' p99
ten times as long. At half load the flood raised it 2.4 times with handshakes at the lowest priority, and 2.5 times without.

## What the new design costs elsewhere

| | The leader | Any node |
|---|---|---|
| 15,000 boots | 2.6 to 2.9 s | 3.6 to 4.3 s |
| p99 of a boot in `paused-owner` | 0.6 to 0.8 s | 0.9 to 1.7 s |
| A killed node votes again | 0.15 to 0.21 s | 0.24 to 0.44 s |
| The same, during the 15,000 boots | 0.12 to 0.16 s | 1.3 to 1.6 s |
| Five nodes at 100 writes a second | 0.21 cores, 12 MiB each, p50 1.5 ms | 0.27 cores, 18 MiB each, p50 1.7 ms |
| Largest node at full load | 74 to 75 MiB | 79 to 81 MiB |
| Largest node through node faults | 114 to 119 MiB | 86 to 105 MiB |
| Lines in the crates `mesh`, `node` and `protocol` | 2,673, 2,912 and 1,713 | 6,595, 3,907 and 3,144 |

The lines leave out tests, comments and blank lines. They include everything else that was added since the release.

## The choice

On one crowded machine with no faults, the leader is quicker. We keep quorum writes because nobody deploys that way. Even here they cut the p99
through one node's faults from about 120 ms to about 22 in two runs of three, and they nearly halve the median between distant zones. With cores to spare they match the
leader's steady p99, and [on separate machines](earlier-figures.md#on-separate-machines) they carry far more.
