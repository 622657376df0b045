# Eighth check of the promises, at 81b8afb0

**Under load, no acked write was lost, and no rollback, fork, stale read or reused counter showed**, in 3,449,802 recorded calls through
6,763 faults and 121 recoveries. Every run was clean, and none was repeated. None of the 134 known reproducers shows its bug, though one of D11's set up only once in six runs.

**44 promises are broken**, by known issues and by the finds below. This check found nothing new itself. The finds are three other testers', on the same commit, and it ran each one's
script, without repeating it except for the last. Each showed its bug. **Finds 1 to 3 lose acked writes, and in 5 to 8 a commit passes for saved with no ack.** Load met none of them: each takes a rare sequence, a particular program or a very slow disk.

| Find | Breaks | What happens |
|---|---|---|
| 1 | P2, P44 | `--start recover` beside a paused node fails, but erases the record of its move to a full disk. A recovery then takes the old logs. It is the case that L88 left untried. |
| 2 | P2, P44, P79 | After a move to a full disk, back and forth, the only true log is called out of date. The error's advice leads to a recovery from the old one. |
| 3 | P44, P80 | A node on a full disk logs that it acks nothing, and acks. So the manual's step for a torn checkpoint can take an old log, if the checkpoint was damaged later. |
| 4 | P44, P48, P79 | After a move and back, each disk is refused in favour of the other. Nothing is lost. |
| 5 | P1, P16, P17, P18, P65, P66 | In Rust, a `rayon` job that a closure's thread steals gets `Ok` for a write on a fenced instance, and reads stale rows. |
| 6 | P1, P16, P66 | In Python, another task's commit returns with no ack while a body runs its thread's `asyncio` loop. |
| 7 | P1, P23, P66 | In C, after a `longjmp` out of a closure, that thread's commits succeed with no ack. The manual does not forbid the jump. |
| 8 | P66, P68 | Inside `withhold`, Django's `on_commit` and SQLAlchemy's `after_commit` run for a commit that is never acked. |
| 9 | P5, P67 | A body's write through an async API is saved, though the call's error is not in doubt. |
| 10 | P66, P67 | The manual's SQLAlchemy engine gives no whole transactions. A budget of 10 granted 37. |
| 11 | P66, P67 | On a full volume a fetch ends a later transaction with no cause, and the next write commits alone. |
| 12 | P5 | `close` or `destroy` inside `Volume.transact` fails, but uses up the handle. |
| 13 | P71 | On Python 3.14, a handler's exception in `transact` can hang the other threads of a shared connection. |
| 14 | P28 | Beside one disk with syncs of 600 ms, an evicted joiner's seat stayed empty for all 60 s. 78f988af is meant to fix it, and was not run. |
| 15 | P28, P32, P35 | Beside one disk with syncs of 2 s, the first boot after the leader's death came after 95 s, and three failed. The script allows 100 s, and so exited 0. |
| 16 | P48, P79 | With the default timeout, `recover` does not open a successor on slow disks, so L79 is only partly fixed. It showed in one run of two with syncs of 1 s, and in the only run with 1.5 s. |

## What was run

Every node, relay and program was its own process, from an unchanged release build. Releases 0.3 and 0.2 were debug builds. The machine had **a load of 14 to 250 on 32 cores**.
Each seed is 8108 followed by the three digits below. All were new.

| Run | Seeds | Calls | Faults | Recoveries | Result |
|---|---|---|---|---|---|
| `chaos.py`, first deck | 101 | 530,498 | 850 | 10 | Clean |
| `chaos.py`, second deck | 102 | 433,010 | 888 | 0 | Clean |
| `chaos.py`, both decks | 122 | 636,222 | 1,522 | 12 | Clean |
| *Languages*: C, Python and `asyncio`, and the bare API from C and from Python | 106, 126 | 149,822 | 443 | 21 | Clean (note 1) |
| *Bank*: eight SQLite connections at once, in C and Python | 109, 119 | 208,151 | 883 | 29 | Clean (note 2) |
| *Forged*: impostors on the addresses of a stopped minority | 110, 120 | 422,077 | 513 | 0 | Clean (note 3) |
| *Disks*: slow syncs, and running nodes that are given other directories | 111 | 288,444 | 278 | 10 | Clean (note 4) |
| *Upgrade* from 0.3 and from 0.2 under load, then recoveries | 105, 117 | 323,812 | 389 | 23 | Clean (note 5) |
| *Mixed* with 0.3, and with 0.2, then the same upgrade and recoveries | 107, 116 | 457,766 | 997 | 16 | Clean (note 5) |

`chaos.py`'s checker judged all of these, and caught its 19 planted forgeries in each of the three runs of `chaos.py`. The background `bench` acked over 22,000 writes in each of its 31 rounds.
The other drivers were written anew for this check, on `chaos.py`'s fleet and faults, and have had no second reader. "Faults" includes those of programs, and the steps of an upgrade.

These are outside the totals, and all held:

- `power.py` (103), and with 1,100,000 records (104): 159,052 confirmed calls.
- *Holders* (118), with three root holders and a threshold of two. Six times, two recoveries raced and a third came late, each with its own mesh directory and disks. Exactly one served each time, with the last write.
- `bench` (121): three storms of 4,000 boots, two of them while nodes were killed or paused. No boot was refused, and none of 354,715 writes failed.
- `attack`: each of the four samples held against 29 of 29, and the two that are wrong on purpose failed.
- Ten probes of versions, floors, a full cell, permits, an overtaken order, and what outlasts a recovery.

1. One boot was `fenced`. A bare test program learns its counter by a call, so a rival's claim can come before its first line. The driver allows that only beside a rival.
2. The programs use closures, `withhold`, a shared connection, plain transactions, `RETURNING` and backups. They ran in C with and without the declaration, on Python 3.11 with and without `greenlet`,
   and on Python 3.14 with SQLite 3.54. Answers come in any order, so a checker of its own compares each with the last ledger and with real time. It caught 50 of 50 planted forgeries.
3. The six kinds were a serving twin cell with other keys, that cell's machines on the true config, an altered image with the true manifest or a stranger's, another cell's manifest, and
   a founder with the true keys. In each of 31 plays one more true voter was then paused. No call was served meanwhile, and `status` counted no impostor. In seed 110 the founders ended at once, so seed 120 gave them a directory with no charter.
4. Each play drew its delay of syncs: from 100 to 1,500 ms on a minority, 100 to 650 ms on all, and 300 to 900 ms in four recoveries, with a timeout of 60 s.
   After a power cut, all 15 directories that a node had left were refused. No new disk was full, as in finds 1 to 4.
5. All 87,849 calls that steady programs sent during the four upgrades were confirmed. In *Mixed*, each node, relay, platform and program took either release at each start, but for one old node in each cell.

## Scripts

130 of the 134 known reproducers passed at once, and four did not set up. A7 and A8 also pass with `mount` and `damage`.

| Script | Why not | Then |
|---|---|---|
| Two of A16's | `tallyguard` was not on the path. | Pass. |
| C1's burst | The machine was overloaded before the burst. | Passes at a load of about 30. |
| D11's blocked plan | It needs a certain seat to lead, and another to log a new term alone. | Of five more runs, four did not set up and one passed. That proves little. |

## Verdicts

"Held" means only that nothing here broke it. The known issues were not run, and are taken from the README and the journal.
F53, H16 and J03 are open, and break no numbered promise.

| Broken | By |
|---|---|
| P1 | **Finds 5 to 7**, J19 |
| P2 | **Finds 1 and 2** |
| P5 | **Finds 9 and 12** |
| P6 | H35 |
| P8, P72 | H10, during an upgrade |
| P9, P29 | A17 |
| P10 | A17, H10 |
| P11, P20 | H96 |
| P13 | H37, H46, H47, H96, J21, J32 |
| P16 | **Finds 5 and 6**, A17 |
| P17, P18, P65 | **Find 5**, A22, H51, J04 |
| P19 | A12, H38, J26 |
| P23 | **Find 7** |
| P24 | J64 |
| P28 | **Finds 14 and 15**, J80, J84 |
| P30, P61 | C03 and K04, below level 4 |
| P32 | **Find 15**, J86 |
| P35 | **Find 15**, J82 |
| P36 | D14, with an old node |
| P39 | D05, and D01 and G21 with old nodes |
| P41 | C01, with old agents |
| P44 | **Finds 1 to 4**, J80, J84 |
| P45 | A06, A08, I20, I21, J63 |
| P48 | **Finds 4 and 16** |
| P59 | A40, K30 |
| P60 | A38, and D17 below level 4 |
| P62 | L26, L71 |
| P63 | K22, at level 2 |
| P66 | **Finds 5 to 8, 10 and 11**, J19 |
| P67 | **Finds 9 to 11**, J91, L04 |
| P68 | **Find 8** |
| P69 | A22, H51, J04 |
| P70 | A12, J31 |
| P71 | **Find 13**, H35, I16, J16, J95, L06, L07 |
| P74 | L80, L81 |
| P79 | **Finds 2, 4 and 16**, K31, L78 |
| P80 | **Find 3**, K03, K10 |
| P83 | J43 |

| Held | Evidence |
|---|---|
| P3, P4, P7, P12, P15, P21, P22, P25 to P27, P33, P38, P40, P46, P49, P52, P57, P73, P78, P84, P89 | The record, and the scripts |
| P14, P51, P56, P58, P64, P85 | Probes, and the scripts |
| P42 | `bench` |
| P43, P90 | *Upgrade* and *Mixed* |
| P47 | *Holders* |
| P50, P88 | `attack`, and the scripts |
| P75, in part | No planted value was in a file or a log. No link was tapped. |
| P31, P34, P37, P53 to P55, P76, P77, P81, P82, P86, P87, in part | Only what the record and the scripts touch. They had no driver or probe of their own. |

## Not run

The known bugs' patches, the known issues' tests, the simulator, and the scripts of earlier checks' finds. `chaos.py` as an ordinary user or with a limited key.
Changes of seats, shared zones, far or lossy links, and long outages. The C library and Python package of 0.3, and release 0.1 under load. Any commit after 81b8afb0.

## Afterwards

A developer added this section. Finds 1 to 16 are the journal's M40, M41, M43, M42, M10, M11, M12, M13, M14, M30, M31, M33, M32, M02, M03 and M50.
M14 and M03 are open, and M12 is partly fixed. The shared drivers then ran on the mesh and tools with those fixes, M03's among them, which was later undone:

| Run | Seed | Load | Calls | Faults | Recoveries | Result |
|---|---|---|---|---|---|---|
| `chaos.py`, first deck | 9709101 | 453 | 237,087 | 526 | 7 | Clean |
| `power.py` | 9709103 | 125 | 56,802 confirmed | | | Clean |
| `chaos.py`, second deck | 9709102 | 432 | 215,896 | 586 | 0 | **10 boots and calls timed out when none should.** No answer was wrong. |
| The same, to find the cause | 9709102 | 33 | 674,149 | 1,010 | 0 | Clean |
| `chaos.py`, second deck | 9709104 | 36 | 654,259 | 1,000 | 0 | Clean |

All ten began 3 to 9 s after the time in which the checker excuses an overload. The overload's own report shows that its generator ran 58 s late, for want of cores. So it was
most likely still offering its burst, as in the sixth check. That is not proved.
