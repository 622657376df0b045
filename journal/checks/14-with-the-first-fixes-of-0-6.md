# Fourteenth check of the promises, on the core of release 0.6

This check tried most of the promises that check 13 had left, with real failures of memory, dead disks, and power cuts during halts and changes of voters. It ran on 6c7725f7.
**It found six bugs. X233 can lose an acked write if an old disk comes back, and the other five are wrong answers of the tools.** All came from reading, and a script then showed each.
The 19 finished runs under random faults, with 2,450,254 calls and 23,770 launches, were all clean.

## The bugs

| Bug | What happens | Breaks | Runs that showed it | Controls that passed |
|---|---|---|---|---|
| X233 | A waiting node is given a copy of its disk, and is then restarted. It acks beside the old log, as in X152, and a recovery from that disk loses the write. | P106, P8, P44 | 2 of 2 | 2 of 2 |
| X235 | A node rejoins while `recover halt` waits for a silent seat, and refuses the order. The command says that it has nothing to save, and exits 0 while the cell serves. | P126 | 3 of 3 | 2 of 2 |
| X231 | The only survivor has missed `order voters 3`. The halt goes by its five voters, and exits 0 beside a paused majority. | P126 | 2 of 2 | 1 of 1 |
| X230 | If no node has the state, the tools go by the number of voters at the founding. After `order voters`, `recover` says that a lost cell can resume, or does not refuse one that can, and `status` calls that one `CLOSED`. | P112, P80 | 3 of 3 | 2 of 2 |
| X234 | `recover` counts a voter that was replaced while it was paused, and says that a lost cell can resume. | P112 | 2 of 2 | 1 of 1 |
| X232 | A parked seat whose disk is full launches no node. It shows as `down`, prints no `waiting`, and `recover` does not refuse. | P114, P186, P112 | 2 of 2 | 1 of 1 |

Release 0.5 has X230, X231 and X235 too. The others were not run on it.

## The runs under random faults

Every node, keeper, relay and program was its own process, from a release build. Except under `chaos.py`, each machine had its own network, and each node a disk that drops unsynced writes at a power cut.
Five runs used XFS, and the rest ext4. A run lasted 100 s, on 32 cores whose load was 42 to 306. The cells had three or five voters, and up to two spares.

| Deck | Seeds | Faults |
|---|---|---|
| `record.py` | 114001 to 114003 | Kills, pauses, silent cuts, power cuts, parking and recoveries |
| `nodes.py` | 14001 to 14003 | Stalled keepers, full and hung disks, and aborts |
| *Beside parking*, from check 13 | 14101 to 14103 | Storms of signals during orders, cuts and halts |
| `chaos.py`, both decks | 14301, 14303, 14304 | Three cells, moves, a hostile relay, a thief's halts, and overloads |
| *Logs*, new | 14201 to 14205 | Power cuts aimed at changes of voters. Old, cut, empty and spoilt logs. Disks that fail every read and write. Disks changed and changed back. Waivers. |
| *Halts*, new | 14401, 14402 | Halts on full, hung, emptied and new disks, each followed by a power cut |

One more run, 14302, stopped at a dangling link that the driver itself had made, and had no violation until then.
`chaos.py`'s checker judged all 19 records, and the judge the 16 that are counted below. The judge caught all 304 doctored records, and the other checker all 57.
Both come from earlier checks. The new decks and the scripts below have had no second reader.

| Promises that held in these runs | Rule | Times checked |
|---|---|---|
| P2, P4 to P6, P8, P9, P12, P19, P44, P100 | A read fits one history of the acked writes. | 261,944 |
| P21, P22 | Counters rise, and none is used twice. | 445,888 |
| P16 to P18 | An instance that was replaced is refused. | 13,188 |
| P11, P20 | Nobody is fenced without a rival. | 5,728 |
| P9, P10, P15 | A bad disk is refused. | 1,022 |
| P3, P13 | The true disk is not refused. | 10,892 |
| P23, P25, P27, P46 | Nothing is served without a majority. | 293 |
| P1, P24 | Nothing is acked while most disks hang. | 16 |
| P49 | No instance is served after a recovery. | 914 |
| P33, P35, P36, P38, P40, P43, P81 | A minority's fault fails no call. | 567,323 |
| P24 to P28, P31 | The cell heals, with as many voters as before. | 291 |
| P72, P73 | No guess is free, and no deleted key signs. | 275,355 |
| P79, P80, P83, P84, P88 | The exit codes, `status`, `inspect`, `list` and `bench` tell the truth. | 9,162 |
| P45 | One minority lags, another gives old, cut or empty logs, and nothing is lost. | 17 |
| P121 | Every node's log has spoilt blocks, and the recovery needs no flag and loses nothing. | 6 |
| P54 | After a halt and a power cut, each voter's log that is read is a halted one. | 28 |

## The scripted runs

There were 22, besides those of the bugs, with 223,618 acked writes. In most, two programs wrote throughout, and each later boot had to find the last ack or a write in doubt.

| Promise | Method | Verdict |
|---|---|---|
| P12, P25 | Two replaced voters, once a majority, wake or start again while the true voters are away. | Held, 13 times |
| P14, P132 | `set-program` beside an idle owner, and the old program boots again. | Held, once |
| P31, P32, P48 | 86 orders add, remove or revoke seats, or change the voters. In 69, all nodes park, are killed or get SIGINT within a few entries. | Held, with 57 recoveries |
| P34 | Storms of restarts with 90,000 records. A benchmark set to 30,000 writes a second. | Held: at most 153 MiB of about 400 |
| P37 | The leader is killed, paused, run in fits, or its disk hangs. | Held, 20 times, within 1.2 s. Slow disks and stalls of everything were not tried. |
| P55, P56 | Two submits and a withdrawal race, while all nodes park or die. | Held, 24 times |
| P57 | A voter is parked during a signer floor, and resumes in a bare majority. Then a recovery, and a platform's floor. | Held, once |
| P60 | Eleven commands beyond a limited key's limits | Held, through the tools only |
| P69, P75 | Six forbidden statements, and six pragmas, each followed by an outage | Held |
| P70, P97, P102, P103, P149, P164 | Chains of standbys, a bare program and an asyncio one, both in Python. 1,183 kills, stops, pauses, full disks and power cuts, beside parking and 16 recoveries. | Held. `DroppedWrite` and `--epoch` were not tried. |
| P78 | SIGKILL to `run` | Held, once |
| P80, P112, P114, P126 | Each voter runs, is paused, parks, dies or has a stalled keeper, at random. | Held in 37 draws, which hit none of the bugs above |
| P105 | An idle instance is fenced, retired or recovered, beside parking and a dead agent. | Held, 10 times, within about a second |
| P107, P111 | 110 restarts of a whole cell under limits on memory or on the size of files | Held, through 211 real failed allocations, and some panics |
| P107, P109 | 20 signals, power cuts, and full, hung or dead disks, each just as a checkpoint is written | Held |
| P108 | Each seat has two keepers, and each launch links to either. | Held: 26 resumes, and no hop twice |
| P113 | SIGINT, and SIGTERM or an abort with no keeper | Held, 3 times |
| P118 | No name resolves, while nodes and a gateway restart. A name moves, and UDP is cut. | Held. The names were in a hosts file, so no name server was slow. |
| P120, P122, P123 | An old copy of a log, before and after resumes. Then only a seat named with `--without` has the last writes. | Held, 5 times |
| P124, P125 | Four ways to recover a cell that forbids it. A manifest before the holder has enrolled. | Held |
| P178 | A write while the cell is parked | Held, once |

Four first drafts raised false alarms, and were clean once mended. One expected the sample `kv` to watch for a fence while idle. One left the holder's record where `cell install` enrols it.
One asked `recover plan` for `recover`'s refusal, and one sent `sql` a request that it does not have.

## Verdicts

"Held" means only that nothing here broke it. The known bugs were not run, and the promises that they break stay broken.

| Verdict | Promises |
|---|---|
| **Broken** | P106, and through it P8, P9 and P44, by X233. P126 by X231 and X235. P112 by X230, X232 and X234. P80 by X230. P114 and P186 by X232. |
| Held | The others in the two tables above, within the limits given there. Under `chaos.py`, also P39, P41 (two overloads), P52, P59, P62 and P116. |
| Only what the runs touch | P7, P30, P47, P51, P53, P61, P63, P65 to P67, P71, P82, P104, P115, P117, P130 |
| Not tried | P29, P42, P50, P58, P64, P74, P76, P85, P86, P110 and P119, which check 13 tried. P77, P99, P142, and every other promise that this page does not name. |

**Not run:** V40, V42, `rollout`, `cell give-up --lost`, systemd, mixed releases, several time servers, slow disks, or faults above 30,000 writes a second.
The supervisors, the keeper, the log's writer, the halt's verdict and the choice of logs for a plan were read again. That found only the bugs above.
