# Thirteenth check of the promises, on the core of release 0.5

This check put halts, recoveries, orders, clones, full disks and slow links beside parking, and tried most of the promises that checks 9 to 12 had skipped. It ran on 7edf27ec.
**It found one bug, X01, which loses acked writes.** That came from reading the keeper's process, and a script then showed it.
The 20 runs under random faults, with 2,185,968 calls and 18,029 boots, were all clean.

## X01: a baton outlives its seat's recovery node

A recovery node tells its keeper to end the old identity's parked members. The keeper ends only those that it holds at that moment, and keeps a baton that it reads later.
If the nodes restart after the successor is confirmed and before it is activated, the old identity resumes and acks writes, and `recover` says that it needs no recovery.
The next recovery starts from the confirmed successor, and exits 0. The true disk then boots without those writes, and so does an older one.

| Why the baton stays | Runs that lost a write |
|---|---|
| The keepers stall for 0.7 s while the nodes are restarted as recovery nodes | 4 of 4 |
| Each recovery node starts just before its old node has parked | 2 of 2 |
| The recovery nodes reach their directories by another path, and miss their keepers. This is also X45. | 2 of 2 |
| None of these, as a control | 0 of 3 |

## The runs under random faults

Every node, keeper, relay and program was its own process, from a release build. Each machine had its own network, and each node a disk that drops unsynced writes at a power cut.
A run lasted 100 s, on 32 cores whose load was 24 to 86. The cells had three or five voters, and up to two spares.

| Deck | Seeds | Faults |
|---|---|---|
| `record.py`, unchanged | 113001 to 113003 | Kills, pauses, silent cuts, power cuts, parking and recoveries |
| `nodes.py`, unchanged | 13001 to 13003 | Stalled keepers, full and hung disks, and aborts |
| *Beside parking*, new | 13101 to 13107 | Storms of SIGTERM and SIGABRT during orders, cuts and hung disks. Halts with parked seats or full disks. Recoveries that are cut off. Power cuts during a resume. |
| *Far*, new | 13201 to 13207 | The first deck or a part of it, with the nodes' packets delayed by 4 to 70 ms |

They had 51 recoveries, and the benchmark added 2,553,841 acked writes, with none failed. Two checkers judged each record, and the judge caught all 380 doctored records.
Both checkers come from earlier checks. The new decks and the scripts below have had no second reader.

| Promises that held in these runs | Rule | Times checked |
|---|---|---|
| P2, P4 to P6, P8, P9, P12, P19, P44, P100 | A read fits one history of the acked writes. | 383,710 |
| P21, P22 | Counters rise, and none is used twice. | 702,641 |
| P16 to P18 | An instance that was replaced is refused. | 15,833 |
| P11, P20 | Nobody is fenced without a rival. | 7,260 |
| P9, P10, P15 | A bad disk is refused. | 1,434 |
| P3, P13 | The true disk is not refused. | 12,755 |
| P23, P25, P27, P46 | Nothing is served without a majority. | 464 |
| P1, P24 | Nothing is acked while most disks hang. | 22 |
| P49 | No instance is served after a recovery. | 577 |
| P33, P35, P36, P38, P40, P43, P81 | A minority's fault fails no call. | 899,773 |
| P24 to P28, P31 | The cell heals, with as many voters as before. | 400 |
| P72, P73 | No guess is free, and no deleted key signs. | 405,447 |
| P79, P80, P83, P84, P88 | The exit codes, `status`, `inspect`, `list` and `bench` tell the truth. | 11,835 |

## The scripted runs

There were 28, besides X01's and the storm of boots, with 200,178 acked writes. In most, three programs wrote throughout, and each later boot had to find the last ack or a write in doubt.

| Promise | Method | Verdict |
|---|---|---|
| P14 | A lower version boots after a higher one: at once, after parking, and after two kinds of recovery. | Held, 4 times. Another program's name was not tried. |
| P29 | A node of another mesh dials the voters, and an agent leads to that mesh. | Held, once each |
| P31, P32 | After a resume, one voter parks and stays down. | Held, 5 times. The spare voted after 3.1 s. |
| P34 | 360 quick restarts of one seat, with 20,000 records. Then five abandoned successors. | Held: at most 162 of 347 MiB. High rates were not tried. |
| P42 | Three storms of 15,000 boots among 20,000 programs, one as the leader dies and one with two nodes paused | Held, with 45,000 boots and no failed write. The longest took 18.5 s. These were the benchmark's programs, on modelled disks, at 10,000 writes a second. |
| P47 | An old mesh directory and old disks plan a second successor. | Held, twice |
| P48 | One, two or all nodes park after a step of `recover`, and the operator follows the checklist. | Held, 9 times |
| P50 | All the logs lack the last order, with and without `--accept-damage`. | Held, 4 times |
| P52, P53 | The signing key halts a serving cell. The roots' order is kept past another order, a restart or a crash. | Held, 10 times. Its day, and the expiry of the signing key's order, were not tried. |
| P54, P126 | 22 halts, of resumed, parked or waiting nodes, beside stalled keepers or new platforms, or racing a signal | Held |
| P55, P85, P86 | 200 boots and 200 orders to retire, while a majority restarts about once a second | Held. Ten orders exited 3, and each claim was in `events` once. |
| P58, P59 | A voter misses a program floor or a revocation, and then resumes in a bare majority. | Held, 6 times. X49 breaks P58 for node floors. |
| P61 | Permits beside a paused voter, a parked one or another permit | Held in 12 rounds, but a permit outlasted its node's resume in all 3 tries. The design says so, and the runbook does not (X50). |
| P64 | 12 boots race for a cell's last 7 places, and 12 more try after parking and after a recovery. | Held |
| P74 | The limits on a key, a value and a volume | Held. The room on disk and the limit on a transaction were not tried. |
| P76 | A search of 18 files of nodes for a key, a value, a volume's name and a digest | Held. Batons and the cell's secret cannot be sought so. |
| P106, P109 | New disks for running and resuming nodes, 12 times. The true disks for waiting ones, 6 times. | Held |
| P107 | An upgrade of all nodes at once. Parking with 0 to 20 MiB free, 5 times. | Held. With 12 MiB or less the nodes wait for room, though `status` had warned of nothing. |
| P108 | Two launches on each seat race for its baton, in 14 rounds. | Held: 38 resumes, and no hop twice |
| P110, P114 | A lower version tries to resume, and a floor passes the keepers. | Held, once each |
| P119 | 4,010 boots from one machine, most on stale disks, through 8 kills and restarts | Held, with no failed write |
| P8, P20 | A standby waits while the cell parks or is recovered, and its owner lives or dies. | Held, 28 times |
| P26, P28 | A firewall forgets open connections between nodes, or from a gateway. | Held in 18 rounds, of which 13 hit a connection. No write waited over 3.1 s. |
| P13 | A boot beside a busy owner, 45 or 85 ms from the cell | Held, 40 times. When five boots raced, one always won, but 24 of 40 ended `unavailable`, since a boot fences only once. The judge excuses that answer. |

Three first drafts raised false alarms, and were clean once mended. One wanted exit 1 of a refused halt, which exits 2. One left two voters' logs on their clones' disks.
One mixed up its threads' processes, and took a volume's id in a log line for a secret.

## Verdicts

"Held" means only that nothing here broke it. The known bugs were not run, and the promises that they break stay broken.

| Verdict | Promises |
|---|---|
| **Broken** | P112, and through it P8, P9 and P44, by X01 |
| Held | The others in the two tables above, within the limits given there. Also P111, in the storms of signals. |
| Only what the runs touch | P7, P30, P51, P75, P82, P113, P115, P117, P130 |
| Not tried | P37, P39, P41, P45, P56, P57, P60, P69, P70, P77, P99, P102 to P105, P116, P118, P120 to P125, and every other promise that this page does not name |

**Not run:** V40, V42, a real panic or failed allocation, two keepers that are offered one baton, systemd, several cells, or faults above about 10,000 writes a second.
The supervisors, most of `client_io` and `peers`, and the writer of the log had a second reading, which found nothing but X01.
