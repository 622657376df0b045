# Two million writes a second

Five 8-core virtual machines held the cell, and 20 more the fleet and its gateways. Their network is a tunnel in user space, with round trips of 0.7 to 1.5 ms.
Figures are single runs of 4 to 10 s with modelled host disks, and two runs of one build differ by up to 1 ms at the p99. `bench --breakdown` said where the slowest writes had been.
The figures in [the performance page](earlier-figures.md#on-separate-machines) are from 121c2ec, on another set of such machines.

## The bottleneck, as it moved

| Step | p99 at 2,000,000/s | What showed it |
|---|---|---|
| Quorum writes, with votes that skip the records (c24c13c) | 28 to 57 ms | Tails in every stage at once, in every second |
| A checkpoint copies the tips before it writes them; Reno in place of BBR | 12.2 to 13.1 ms | With 200,000 volumes, a fifth of the core's thread was in lookups through the layers that a snapshot leaves. The two changes were not measured apart at this rate. |
| Rounds every 1 ms and not 0.7; a gateway gathers for up to 1 ms and not 0.5 | 10.3 ms | The `gateway_link` and `round` stages grew with the number of packets. |
| A table tuned for ten million records (59e951b) | 11 to 169 ms | The core's thread went from 0.53 of a core to 0.9. [It was replaced](large-cells.md#the-table-inside-a-shard). |
| Dense rows again; nearer voters; a gathering gateway is not woken by its clients | 9.3 to 9.8 ms | Gateways fell from 19.7 cores to 14.7. |

One step was the benchmark's and not the product's: six fleet threads on each machine in place of eight left cores for the gateways, and took off about 0.7 ms.

A checkpoint comes every 64 MiB, which at this rate is every 0.6 s, and is written gently. So the tips were shared with a snapshot for much of the time, and each advance cost several times as much.

## Surprises

**Sending sooner made writes slower.** At 400,000 writes/s, rounds every 0.3 ms and packets every 0.2 ms should have saved about 0.35 ms of waiting, but added more than that on the network: the p99 went from 7.2 to 8.3 ms.
Spinning in place of sleeping gained nothing, and tripled the nodes' CPU time.

**The congestion control mattered.** These machines default to BBR, which spaces packets out and now and then allows only four in flight. With Reno the median machine's p99 at 400,000/s was 6.3 to 6.4 ms, against 7.0 to 7.2 in all but one run with BBR.
Every link now asks for Reno, the one choice that Linux allows any process.

**The machines were in two places, whatever zones we gave them.** Round trips were 0.8 ms inside a group and 1.3 ms between the groups. A relay took anything within 1 ms for equally near, so it never chose.
At 0.2 ms it does, and the p99 at 400,000/s fell from 6.4 to 6.0 ms.

**Huge pages did nothing**, though the profile was all cache misses. Nor did a third client thread. Checkpoints every 256 MiB gained perhaps 0.5 ms, which did not seem worth three times the disk.

**An overload fed itself through long turns.** The core took every waiting request in one turn. Past 100 ms its peers took it for dead, and it them. It now takes 1,024 at a time, and votes first.

**Gateways cannot be stacked.** With all of Keyhold's load through five gateway machines, each took 80,000 packets a second through its tunnel, and waits were 20 ms at best and seconds at worst.

## Two cells

| At 4,000,000 writes/s, with 80 gateways | p99 |
|---|---|
| Every host has programs in both cells | 12.5 ms |
| The same, and gateways gather for twice as long | 10.4 ms |
| **Each machine's hosts use one cell** | 9.3 ms |

In the first layout each node hears from twice as many gateways, and each packet is half as full. Gathering for longer as cells are added would also delay a lightly loaded mesh, for nothing, so we left it out.
Where a volume lives is the operator's choice, and the sizing guide says to keep a rack in one cell.

## Keyhold's p99 is not two thirds of the release's

A write's mean of 4.4 ms is 0.35 for its host's sync, 0.15 to the gateway, 1.4 to the node and back, 0.5 waiting for a round, 1.3 for the round's network and 0.6 for the voters' syncs.
The release makes the same two round trips and two syncs, so on a network with no distance between zones only its queueing could be removed.

With real host disks the slowest 1% also spend 3.7 to 5 ms in the host's sync, in both designs, since a hundred hosts share each machine's one device.
We tried Reno and nearer voters, which each helped, and shorter gathering and spinning, which did not. What is left is a write that needs one round trip, sent by the gateway to every voter.
That would put five times the client packets on the network that is already the limit, and would change the programs' frames.
