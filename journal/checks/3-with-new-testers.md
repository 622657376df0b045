# Third check of the promises, at 472f618

**Under load, no acked write was lost, and no rollback, fork, stale read or reused counter showed**, in 7,206,502 recorded calls through
9,280 faults and 144 recoveries. The record broke no promise. Of the 134 known reproducers, 133 pass.
**38 promises are still broken**: 29 by the README's known issues, three by this check's two finds, and six more by [other testers' newest finds](#scripts).
**Some of those last lose a successful SQL write, or save half of a transaction.** The other 52 promises held, one of them checked only in part.

| New | Breaks | What happens | Cause |
|---|---|---|---|
| H70 | P28 | After a recovery that put most voters in one zone, a machine that comes back never gets its own vacant seat, until enough other machines are back to spread the votes. One crash meanwhile closes the cell again. Nobody is hostile. | `cheapest` refuses every set that does not survive a zone, even the seats that vote now. |
| H71 | P32, P36 | The host of a dead voter keeps the spare from taking over, with a stream of launches that never become ready. | `is_gathering` limits a ready joiner's wait, but not a ready spare's. |

Both came from reading the code. Each repeats on real processes, shows in 0.3 too, and passes without its trigger.

## What was run

Every node, relay and program was its own process, from an unchanged release build, on a busy machine. Each seed was new, and is 8306 followed by the three digits below.

| Run | Seeds | Calls | Faults | Recoveries | Result |
|---|---|---|---|---|---|
| `chaos.py`: first deck, second deck, both twice | 101, 102, 113, 119 | 2,926,805 | 5,383 | 41 | Clean |
| `chaos.py` as an ordinary user | 114 | 288,658 | 730 | 3 | Clean |
| `chaos.py`, with the samples signed by a limited key | 115 | 207,399 | 536 | 7 | Clean |
| `power.py` (confirmed calls only) | 103, 121 | 154,087 | 78 | 34 | Clean |
| `power.py` with 1,100,000 records (the same) | 104, 123 | 284,915 | 15 | 12 | Clean |
| *Languages*: C, the bare API, Python, eight SQLite connections | 105, 125 | 237,652 | 659 | 16 | Clean (note 1) |
| *Mixed* with 0.3, and with 0.2 | 106, 120 | 870,028 | 266 | 4 | Clean |
| *Upgrade* from 0.3 under load | 107, 124 | 267,117 | 178 | 22 | Clean. No call of 74,302 failed during the upgrades. |
| *Seats* | 108 | 149,372 | 147 | 5 | Clean |
| *Votes* | 109 | 93,880 | 67 | 0 | Clean |
| *Zones*: 3 to 7 voters and spares in three zones, with different faults at once | 116, 117 | 1,409,540 | 1,004 | 0 | Clean |
| *Far*: a round trip of 36 to 60 ms between nodes | 111 | 79,164 | 100 | 0 | Clean |
| *Long*: outages of 30 s | 112 | 101,548 | 37 | 0 | Clean |
| *Lossy*: datagrams lost, doubled, late or damaged | 118 | 106,429 | 76 | 0 | No call failed, or took over 0.13 s. |
| *Soak*: 27 minutes with one, two or three of three disks failing, or two nodes paused | None | 29,908 | 4 | 0 | The same nodes served within 0.2 s of the end. |

`chaos.py`'s checker judged all but the last two, and caught its 19 planted forgeries in each of its own six runs. Those two check only each answer and the final state.
*Holders* (110, 122) had 8 recoveries race 17 rivals and 8 replays of a plan. Only one successor served each time.

1. The checker flagged 50 boots as `fenced`, as in the second check. Those test programs make a call before they report their boot, and were racing clones.

## Scripts

Of the known reproducers only D17 shows. Two of A16's need `tallyguard` on the `PATH`, and were run again with it. A16's open case still shows, by its own script.
Of 73 testers' scripts, 63 pass. Seven show known issues: F62, G08, G23, G35, G41, G42 and G52. One shows the cost that F85 states. Those of F26 and F63 are out of date, as the second check says.

Testers of the interfaces and tools wrote 19 more scripts meanwhile, for bugs that have no file in the journal yet. Run here, 18 show their bug, and one could not install Django.

| Breaks | What happens |
|---|---|
| P66, P71 | In Python, SQL writes that succeeded are lost after a signal or a failed `RETURNING` (three scripts). |
| P66, P67 | Half of a transaction is saved, when SQLite runs out of memory or `sql` is pipelined through an outage. A failed closure stays open. A refused commit is read back. |
| P5, P6, P71 | `withhold` hides a key-value write. Python's second `close` succeeds though a write was lost. |
| P13 | A bare successor does not boot beside a busy owner (in four of five runs). |
| P43, P62 | A move into a closed cell, or one signed before the new cell's recovery, stops the program. |
| P48 | With a restored mesh directory, the recovery checklist goes round in a circle. |
| P55, P79 | A move that was carried out exits 1. |
| P85 | `events --volume` is silently empty for a volume from a cell that was given up. |
| None | A new machine launches a retired key's manifests. `dev --recover` fails after a revocation. Cutting a bare log's zeros ends the instance. |

## Verdicts

"Held" means only that nothing here broke it. The open parts of A01, A12, A15, A17, A22, C08, D05, F07, F59 and G21 are taken from the README, and were not run.
F53, G05, G08 and G52 break no numbered promise. P7 and P44, which the second check found broken, now hold.

| Broken | By |
|---|---|
| P3 | A01 |
| P5, P67 | F59 |
| P6 | A15, G35 |
| P8, P15, P72 | A16 |
| P9, P29 | A17 |
| P10, P16 | A16, A17 |
| P17, P18, P65, P69 | A22 |
| P19 | A12, F07 |
| P26, P62 | G23, which only delays a move |
| P28 | **H70** |
| P32, P36 | **H71** |
| P35 | G21, G41. In G41's script, 3 boots of 48 failed. |
| P37 | G42 |
| P39 | D05 |
| P41, P49 | G21 |
| P45, P56 | F62 |
| P60 | D17 |
| P70 | A01, A12, F07 |
| P71 | A15, C08, G35 |
| P79 | C08 |
| P13, P43, P48, P55, P66, P85 | The newest finds above |

| Held | Evidence |
|---|---|
| P1, P2, P4, P7, P11, P12, P20 to P25, P27, P30, P33, P38, P40, P44, P46, P51, P52, P54, P57, P59, P63, P73, P78, P80, P83, P89 | The record, and the scripts |
| P14, P58, P61, P64, P74, P82 | Probes |
| P31 | *Seats*, *Votes* and *Zones*. In a probe, a spare took over only in its own zone. |
| P34 | No recovery lacked a log. With 302,000 records, a node used at most 23% of its stated room. |
| P42 | 6,000 boots at once took 5.1 s, and no write failed. One platform launched 300 programs at once. |
| P90 | *Upgrade* and *Mixed*. One unscripted failure to reopen a killed `dev --recover` of 0.1 was reported, and not tried here. |
| P47 | *Holders* |
| P50, P77, P81, P86 to P88 | Scripts |
| P53, in part | A probe and scripts. The day's expiry was not played. |
| P68 | *Languages* and scripts |
| P75, P76 | No planted value was in any file or log, or on a tapped link of a program or a node. No volume's id was on the nodes' links. |
| P84 | Ten lists of 302,000 records, each with a node killed in the middle |

## Not run

The known bugs' patches, the simulator, `attack` beyond its scripts, and lost TCP packets, since the kernel had no `netem`.
