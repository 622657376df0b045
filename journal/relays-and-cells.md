# Relays beside cells that come, go and die

## Following the config

Adding a seat or a cell took a restart of every relay. A relay now reads its config twice a second, and takes a change once two readings agree.

| Option | Why not |
|---|---|
| Reload on SIGHUP | Somebody must signal 20,000 agents, and the services ignore that signal on purpose. |
| inotify | It misses network file systems, and needs care when the file or a link to it is replaced. |
| Start a new relay inside the process | It would drop every link, also to the cells that have not changed. |

Links to far ends that are still listed are left alone. An added gateway swaps places with a random one, or it would be every agent's last choice and take no load.

## A dead cell

An agent held a gateway to be astray if it did not serve every cell that it named. So one dead cell made all of them astray, and each agent dialled all that it knew. One whose
programs needed that cell also tried another gateway every 300 ms, for ever.

A gateway is now astray only if another link does reach the cell. And each further gateway is given half as long as the search has lasted. On the made-up clock,
with 80 gateways, an agent opens at most 14 links in the first minute, and none if it does not need the cell.

## What the other cells feel

Ten cells of three, 4,000 programs on 200 hosts and 10,000 writes a second through 8 gateways, with the logs in memory. The machine was busy, and the runs had real-time priority. This is the
other nine cells' p99 in ms, in one run each.

| | Calm spells | One cell frozen | Its syncs take 300 ms |
|---|---|---|---|
| At first | 2.3, 2.6, 2.7 | 2.8 | 8.4 |
| **With rarer reviews** | 9.2, 2.4, 3.7 | 2.9 | 4.3 |

Each late request had its agent review all of its links and cells every 2 ms, for 150 ms. Reviews now grow rarer after 25 ms, and touch only the hedges. A hundred agents share a thread here, which real ones do not.

A frozen cell is at about the target of 1.2 times. A slow one is probably still above it, but the calm spells vary too much to say. In the second in which the frozen cell woke, the others' p99 was 20 ms.

`cargo bench -p tallyguard --bench many_cells -- trouble` then measured ten cells of five, with 400,000 records, and 40,000 programs on 2,000 hosts. The overloaded cell had one core, and was offered 400,000 writes a second
through the same three gateways. This is one run of 5e3e1c2c on 32 quiet cores. The fleet was 2.9 ms late, and the host withheld 2.6 s. Each pair is before and during, in ms.

| The first cell is | The others' p50 | Their p99 | Four commands on another cell |
|---|---|---|---|
| Frozen | 0.79, 0.85 | 10.7, 12.8 | 116, 115 |
| Overloaded | 0.81, 1.31 | 10.7, 9.3 | 117, 132 |
| Killed | 0.77, 0.75 | 6.4, 11.9 | 118, 111 |

No write to another cell failed. But these p99s are those of [the agents' probes](bugs/T31-agents-probe-in-step.md), so they do not show that the target is met.
The overload's half a millisecond is real: its traffic puts the gateways on [their beat](relay-beat.md), for every cell.

## A pace for the busiest cell

| Option | Verdict |
|---|---|
| A pace for each cell | Ten cells that share 25,000 requests a second are each too thin for a beat, so the gateway would send 2.5 times the packets. Only calculated. |
| **One pace for a cell that gets most of the requests, and one for all the others** | Chosen. The gateway then also reads every 100 µs between beats. With one cell, or even shares, nothing changes. |

What a silent link owes no longer counts as in flight either, since a frozen cell's requests kept the others on the beat.

This is a9d112e2, with scattered probes too: three rounds of each trouble on one mesh, with spells of 5 s. The fleet was 0.7 ms late, and the host withheld 4.5 s. No write to another cell failed.

| The first cell is | The others' p50, as a multiple | Their p99 in ms, before and during | As a multiple (target 1.2) | Commands, as a multiple |
|---|---|---|---|---|
| Frozen | 1.01, 0.97, 0.94 | 2.0 to 2.3, 2.0 to 2.3, 2.0 to 2.0 | 1.19, 1.14, 1.04 | 1.03, 1.00, 0.97 |
| Killed | 0.98, 0.85, 0.83 | 1.7 to 7.9, 2.4 to 1.8, 2.3 to 1.9 | **4.59**, 0.75, 0.81 | 0.95, 0.94, 0.94 |
| Overloaded | 1.38, 1.49, 1.60 | 1.7 to 7.7, 1.7 to 8.9, 1.8 to 10.7 | **4.40, 5.10, 5.92** | 1.03, 1.07, 0.99 |

- The calm p99 fell from 6 to 11 ms to 2. The probes had hidden how far the overload misses. The write path has changed too, so the fall may not all be theirs.
- **The separate pace shows no clear gain here.** We had blamed the beat alone. But the cell's one core took 318,000 to 369,000 writes a second, so each gateway relayed over 100,000, four times what the
  manual plans for. Its answers probably come by the thousand, and a turn relays them all before it reads the next request. That was not traced. Smaller reads from each link are the next thing to try.
- The second and third calm spells before a kill follow a recovery, which flatters their multiples. Against the first calm they are 1.05 and 1.10.
- The first kill's miss was not traced either. Each gateway tells all 2,000 agents of a lost cell in one turn, and 50 ms of that would set the p99 of 5 s.
