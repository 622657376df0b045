# The write's wait on separate machines

## The questions

At Keyhold's load on [separate machines](ten-cell-fleet.md#after-the-last-changes), one cell was no quicker than release 0.4, though it is much quicker on one machine. One machine cannot show why, since its packets cost little and take no time.

1. In which stages does a write wait longer than in the skeleton, and which rule wins that time back? Five machines run the cell and sixteen the fleet, as before. Settings change within a run.
2. With that rule and scattered probes, is the p99 of ten cells within 1.25 times one cell's? Do a zone's power cut and a cell's recovery still go well? That takes 106 machines, once.

## The method

The machines were as before: virtual, with 8 AMD EPYC cores, and probes' round trips of 1.4 to 2.6 ms through a tunnel in user space. Disks were modelled. No write failed.
Their hosts' crowding moved the same build's median between 7.1 and 9.6 ms within ten minutes, which is more than any setting does. So settings changed every 0.5 s in a shuffled order, and each slot was compared with its four neighbours.
A figure is the median over the fleet's threads. 0b052fc4 has the settings and `trial.py`.

## Where the wait goes

Mean ms, before the change, in the first run.

| Stage | All writes | The slowest 1% |
|---|---|---|
| The fleet is late | 0.10 | 0.23 |
| The host's sync, and the SDK | 0.85 | 1.34 |
| To the gateway and back, with its beat | 0.76 | 1.07 |
| To the coordinator and back | 2.35 | 4.32 |
| In the coordinator | 0.44 | 1.46 |
| To the voters and back | 1.56 | 2.19 |
| The last needed sync | 1.26 | 1.58 |
| **The median, and the p99** | 7.1 | 11.5 |

The skeleton's median machine had 5.7 and 12.0 just after. We had given its hosts a sync of 0.3 ms. With that sync our second row falls to 0.55, so these disks take 0.6, and **0.3 ms of the gap was our own setting**. The skeleton now gets 0.6.
The SDK and the fleet's turns are another 0.3 ms, which the skeleton's bare sockets do not have.

The tail is in the two network stages and in the coordinator. Some nodes were much slower than others at any moment. Yet relays gave equal turns to the first two or three places, and a round needed every one of three voters.

## What each change gains

Ratios of p50 and p99 to the unchanged rules in the same run. Their standard errors are about 0.03 and 0.06 in the first two runs, and 0.02 and 0.04 in the others.
In the third, half of the fleet missed the start, so it had half the load. The fifth had 2,000,000 writes a second from bare sessions.

| | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Unchanged, in ms | 7.1, 11.5 | 9.6, 18.1 | 6.1, 10.6 | 8.6, 16.5 | 20, 38 |
| The coordinator with the lowest mean wait | 0.92, 0.89 | 0.93, 0.97 | | 0.95, 0.96 | |
| A fourth voter in each round | 0.99, 0.98 | | | 0.99, 0.99 | |
| All five in each round | 1.01, 1.03 | 0.93, 0.89 | 1.04, 0.95 | | |
| The lowest mean, and a fourth voter | | 0.87, 0.89 | | 0.89, 0.87 | |
| **Likewise, but an overdue answer counts at once** | | | 0.90, 0.76 | 0.87, 0.83 | 0.94, 0.84 |
| That, with all five | | | 0.92, 0.80 | | |

A fourth voter gains nothing by itself, and about 7% beside the quickest coordinator. In the first four runs, the rows that choose a coordinator also took all five nodes as equally near. That made no difference (0.90, 0.87 without it, against 0.89, 0.87), and was left out.

The bold row landed, for slow networks alone, since [few coordinators and late copies](few-coordinators.md) save processor time on a quick one.
A relay uses it if its near nodes are 0.5 to 5 ms away. A busy coordinator asks a spare voter while more than 16 in 17 of its deciding votes spend 0.5 ms or more on the network.
Far zones were not measured, and keep the old rules.
Above 1,000,000 writes a second it asks none, though the fifth run gained by it (1.02, 0.97 without). One full machine might then pass for a slow network.

## What did not help

From the first run, unless a second pair is given.

| | p50, p99 |
|---|---|
| A gateway's beat of 0.4 ms, as in the skeleton. It saves 0.2 ms there, and its packets cost 0.9 later on. | 1.14, 1.14 |
| A beat of 2 ms | 1.07, 1.10 |
| One coordinator; two; five in turn; five with a fixed one for each gateway | 1.08, 1.20; 1.03, 1.04; 1.02, 1.11; 1.04, 1.05 |
| Rounds that gather for only 0.2 ms | 1.05, 1.03 |
| One round at a time, as in the skeleton | 1.23, 1.13 |
| Voters that do not nap | 1.01, 1.03 |
| No hedges | 1.01, 1.01 |
| No polling | 1.05, 1.03 |
| Polling for 1.5 ms. It added nothing to the winner. | 1.00, 1.05, and 0.92, 0.89 in the second run |
| All the skeleton's rules at once | 1.09, 0.96 |

So our first suspects, the beat and the gathering, were near their best already.

## The result

Release 0.4, 0f94a7b1 and the skeleton ran in turn on a new set of 21 machines, for 8 s each. Some had older processors. No write failed, and no promise was broken. In the first round 0.4 missed its start, by our mistake, so we ran a fourth.

| | The median machine's p50 | Its p99 | p99 of all writes | `fleet_late_p99_ms` |
|---|---|---|---|---|
| Release 0.4 | none, 8.8, 9.7, 9.0 | none, 12.3, 15.8, 13.1 | none, 13.2, 20.2, 15.3 | none, 0.4, 1.2, 0.6 |
| 0f94a7b1 | 8.3, 7.3, 7.2, 7.2 | 13.1, 10.5, 10.7, 10.1 | 14.0, 11.9, 14.2, 26.0 | 0.5, 0.6, 0.8, 2.4 |
| The skeleton | 8.0, 7.2, 7.5, 7.4 | 12.6, 10.9, 11.4, 10.8 | | |

**The target is met** on the median machine, at 1.04, 0.96, 0.94 and 0.94 times the skeleton's p99. With the skeleton's earlier sync of 0.3 ms, each should be about 0.03 higher, though we did not run that. The skeleton gives no p99 of all writes.
This set had one slow node, which the skeleton's gateways cannot leave. On the first set the skeleton's median was 5.7 and 6.5 ms, and the margin may be smaller there.

The new rule shifted the simulator's timing, and so brought out [a split vote](bugs/V42-resumed-members-split-the-vote.md) among resumed members.

## Ten cells

665a09df ran on 106 new machines, [laid out as before](ten-cell-fleet.md#ten-cells), with none left out. It lacks only the later changes to the pace of launches and to a relay's choice of core.
The workloads ran at their full length, in turn, and each run is here. The one cell was each time another of the ten. The other run's fleet stood by, booted and idle.

| | The median machine's p50 | Its p99 | p99 of all writes | Of the real programs' | `fleet_late_p99_ms` | Machines with a p99 over 100 ms |
|---|---|---|---|---|---|---|
| One cell | 8.7, 6.5, 7.5 | 16.6, 12.2, 16.7 | 22, 16, 180 | The same | 1.0, 0.8, 2.8 | 1, 0, 7 of 32 |
| Ten cells | 9.2, 8.2, 7.4 | 22.1, 16.1, 13.7 | 561, 54, 20 | 105, 48, 17 | 6.5, 1.7, 1.0 | 8, 3, 0 of 56 |
| Ten, while a zone's 20 nodes lose power for 20 s | 8.3 | 20.9 | 34 | 27 | 1.3 | |

- **The p99's target is missed in two pairs of three.** The ratios are 1.33, 1.32 and 0.82 on the median machine, and 26, 3.4 and 0.11 over all writes. On the earlier set, ten cells had 29 to 36 ms on the median machine.
- The ratios follow the hosts' crowding. In 17 of those 19 cases of over 100 ms, the host withheld 1.6 to 4.5 of the machine's 8 cores in its worst five seconds. From the median machine it withheld 0.2, 0.3 and 0.6 with one cell, and 1.2, 0.7 and 0.4 with ten. Our own machines may have crowded each other.
- **No write failed** in these runs, of 240,000,000 in each of ten cells. In the zone's outage no cell fell behind: their medians were 7.3 to 9.9 ms. So we still do not know why one did before. That run had `--breakdown`, and its slowest 1% spent 41 of their 54 ms on the fleet's own machines.
- In the zone's run and the last two calm ones, the longest waits were 1.3 to 1.5 s, all on the busiest bare machine. In the zone's run they were spent in the session and its agent, and the mesh took under 10 ms. We did not trace them further.
- One cell lost power, and 12 s later `recover` took 1.9 s. Only that cell failed writes. Its 40,000 programs booted again with every acked write, the last after 1.3 s.
- No run broke a promise. The benchmark checked every answer and every volume, and `tallyguard check` also judged the histories of about 40.
