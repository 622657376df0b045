# Ninth check of the promises, from f2e4bad3 to a352e535

This check ran while level 5, the log with one sync, marks, the new `status` and the new SQL engine were landing.
It recorded 4,556,052 calls through 6,826 faults and 285 recoveries, in 27 runs. **Six runs failed, from three bugs, and all three are fixed.**
All 12 runs from seed 130 on were clean. No run was repeated: each has its own seed.
The mesh lost no acked write, and showed no rollback, fork, stale read or reused counter.

| Find | Broke | What happened | Fixed by |
|---|---|---|---|
| 1 (Q50) | P6, P17, P23 | The sample `sql` answered `BEGIN` and `ROLLBACK` with no majority, and when fenced. So an earlier write in doubt passed for acked, and was then gone. Release 0.4 was right. | 0f004a58 |
| 2 (O60) | P80 | Two of five voters had restarted, and a firewall refused the tool at the three that served. In 46 answers of 46, `status` named a recovery, if no node ran there. | 75582873, but for the limit in O60 |
| 3 (O30) | P66 | In Python, a `commit()` that repeated one in doubt succeeded, and the transfer was lost. A reader had just found it, and this build had only the engine's half of the fix. | 84cd10dc |

To find their cause, the five records with find 1 were judged again without the answers to `BEGIN` and `ROLLBACK`. No violation but find 2 was left.
The checker was not changed for any run.

## What was run

Every node, relay and program was its own process, from an unchanged release build. The runs went one at a time, beside other work and at times the
reproducers, on 32 cores. Each seed is 9108 followed by the three digits below. 569ac98a is the SQL engine's branch, and 0f12a6fa a merge of main and the first fix that was not kept.

| Run | Commit | Seed | Load at its start and end | Calls | Faults | Recoveries | Result |
|---|---|---|---|---|---|---|---|
| `chaos.py`, first deck | f2e4bad3 | 101 | 43, 75 | 659,015 | 858 | 12 | Clean |
| `chaos.py`, second deck | f2e4bad3 | 102 | 75, 75 | 662,665 | 1,045 | 0 | Clean |
| `power.py` | f2e4bad3 | 103 | 75, 54 | 93,698 | 44 | 25 | Clean |
| `power.py`, 1,100,000 records | f2e4bad3 | 104 | 54, 53 | 60,434 | 2 | 2 | Clean |
| *Damage* | f2e4bad3 | 110 | 53, 43 | 90,437 | 26 | 26 | Clean |
| *Upgrade* | f2e4bad3 | 111 | 43, 34 | 68,340 | 38 | 11 | Clean |
| *Verdicts* | f2e4bad3 | 112 | 34, 60 | 169,459 | 19 | 2 | Clean |
| *Bank* | 569ac98a | 113 | 60, 74 | 16,782 | 259 | 2 | **Find 3** |
| *Disks* | 569ac98a | 114 | 74, 51 | 36,308 | 16 | 18 | **Find 1** |
| *Verdicts* | 569ac98a | 115 | 51, 61 | 97,514 | 17 | 2 | **Finds 1 and 2** |
| *Bank* | be2b7f2a | 120 | 58, 61 | 29,926 | 412 | 2 | Clean |
| *Disks* | be2b7f2a | 121 | 61, 146 | 30,365 | 18 | 23 | **Find 1** |
| `chaos.py`, first deck | be2b7f2a | 122 | 146, 178 | 472,129 | 813 | 8 | **Find 1**, 15 times |
| *Damage* | be2b7f2a | 123 | 178, 152 | 66,679 | 22 | 22 | **Find 1** |
| *Damage* | be2b7f2a | 124 | 152, 130 | 70,437 | 23 | 23 | Clean |
| `chaos.py`, first deck | 0f12a6fa | 130 | 163, 117 | 342,767 | 737 | 10 | Clean |
| *Bank* | 0f12a6fa | 131 | 117, 98 | 12,458 | 284 | 2 | Clean |
| *Disks* | 0f12a6fa | 132 | 98, 77 | 28,124 | 14 | 17 | Clean |
| `power.py` | 72ef88fa | 133 | 77, 65 | 108,108 | 36 | 19 | Clean |
| *Verdicts* | 72ef88fa | 135 | 65, 74 | 137,165 | 17 | 2 | Clean |
| *Upgrade* | 72ef88fa | 136 | 74, 80 | 55,758 | 37 | 10 | Clean |
| *Damage* | 72ef88fa | 137 | 80, 66 | 66,957 | 17 | 17 | Clean |
| `power.py`, 1,100,000 records | 72ef88fa | 138 | 66, 52 | 81,881 | 9 | 8 | Clean |
| `chaos.py`, second deck | 72ef88fa | 139 | 52, 102 | 628,915 | 923 | 0 | Clean |
| *Bank* | a352e535 | 140 | 102, 88 | 21,539 | 303 | 1 | Clean |
| *Upgrade* | a352e535 | 141 | 88, 70 | 44,224 | 33 | 8 | Clean |
| `chaos.py`, first deck | a352e535 | 142 | 70, 186 | 403,968 | 804 | 13 | Clean |

`chaos.py` and `power.py` ran unchanged, and `chaos.py` caught its 19 forgeries each time. `power.py` counts only confirmed calls, and *Bank* counts transactions.
The other five drivers were written for this check, on those two's fleet, disks and checker. They have had no second reader. *Damage* and *Disks* gained cases between runs, and after seed 114 *Disks* gave its two `recover apply` 4 s and the default, in place of 8 and 12 s. Their power cuts drop unsynced writes.

- *Upgrade* took 16 loaded cells from 0.4 to level 5 node by node, with programs of either release. No call was allowed to fail, except while a majority was lost and in one power cut of the last node to join. Every node lost power
  eight times just as the first log changed to blocks, and in three of those only some logs had changed. Five cells lost power halfway, and 0.4 recovered three of them.
  Each cell was also recovered at level 5.
- *Damage* cut the power, and then gave some nodes an old clone, a lost end, a spoilt block, or a missing or short segment. Clones and lost ends were at least 0.8 s old, so the stated limit on marks was not probed.
  It made 37 plans, which lost nothing: all 24 with a harmed minority, all 10 with one copy of many frames spoilt on every disk, and 3 with one random block spoilt in a bare majority.
  The other 51 were refused, and a plan from every seat or from the true disks then lost nothing. In four of those every voter's log was old, and a spare's marks showed it.
  As a control, seed 125 gave `--accept-damage` in that case. All seven programs refused to boot with `mesh_behind`, and the checker failed the run. It is outside the totals.
- *Disks* gave running nodes other disks, and cut the power during the move. Of 16 plans from the disks that they had left, 14 lost nothing and 2 were refused.
  It also killed, paused or hung a minority of the founders during a recovery. Ten times the cell opened without them, and was next recovered with no loss and without as many sound founders.
  Seven times the founder stopped before the successor had opened, and the tool asked for a new plan, which worked.
- *Verdicts* used syncs of 300 to 900 ms on all nodes and up to 1,500 ms on a minority, machines whose packets vanish, refused connections, hung disks and restarts.
  It and the three above polled `status`, and judged its 3,338 answers against the faults and the clients' record. Only find 2 was wrong. The judge caught each forged verdict.
- *Bank* ran transfers and a limiter in Python 3.11, on eight threads, and through the sample. It used closures, a shared connection, `with`, `stage`, scripts, `executemany`,
  savepoints, and a client that ignores errors. A ledger's replay judged every answer, flag, total and budget, and caught its six forgeries in each volume.

## Scripts

The reproducers ran at 569ac98a, 72ef88fa and a352e535, with Python's own library in the package. **None showed a regression.** These are the last run's 151.

| Scripts | Result | Which |
|---|---|---|
| 133 | Pass | Among them N1, N3 to N6, N11 to N13 and N20, and from 72ef88fa also N9, N10 and N16 |
| 5 | Show their bugs, which are open | N17 (two), N18, N19, N21 |
| 7 | Use a name or a call that was removed | `refusal_is_swallowed`, `fenced_reads_with_both_callbacks_removed`, `refusal_without_progress_handler`, `django_debug_create`, `restore_beside_writers`, `returning_that_worked`, and `withhold_misreports`, which exits 0 but proves nothing |
| 5 | Need release 0.1 or 0.2, and were not run | B11, C20 to C22, and A19's second |
| 1 | Did not set up in any of the three runs | D11's first |

One of the four cases in `write_beside_unfinished_write` also needs a removed name. A8's script took a segment's sealed edges for frames. With those skipped it passes,
also with `damage` at be2b7f2a. A7 passed with `mount` at 569ac98a. N2, N7, N8, N14 and N15 have no script.

## Verdicts

"Held" means only that nothing here broke it after the fixes. The known issues were not run, and are taken from the journal.

| Verdict | Promises | Evidence |
|---|---|---|
| Held | P1 to P10, P12, P15 to P18, P21 to P23, P25 to P27, P33, P36, P38, P40, P41, P46, P48, P49, P52, P57, P63, P72, P73, P78, P84, P89 | The record, and the scripts |
| Held | P45, P50 | *Damage* and its control |
| Held | P65 to P68 | *Bank* and `chaos.py`, for the sample and Python only |
| Held | P80 | *Verdicts*, with complete configs and no spares |
| Held in part | P24 | Mended and other disks. No old disk stayed read-only. |
| Held in part | P43, P90 | *Upgrade*, of one cell's nodes and platforms. Nothing older than 0.4 was opened. |
| Held in part | P75 | No planted value was in a file or a log. No link was tapped. |
| Held in part | P29, P30, P47, P51, P53 to P56, P61, P69, P71, P77, P79, P81, P82, P85 to P88 | Only what the record and the scripts touch |
| Held here, but broken by known issues | P11, P20 (H96); P13 (H37, H46, H47, H96, J21, J32); P19 (A12, H38, J26); P28, P44 (J80, J84); P32 (J86, M03); P35 (J82, M03); P39 (D05); P59 (A40); P60 (A38); P62 (L26, L71); P70 (A12, J31); P83 (J43) | The record, or the scripts |
| Not checked | P14, P31, P34, P37, P42, P58, P64, P74, P76 | L80 and L81 break P74. |

## Not run

SQL from C, from Rust's own API, and from `asyncio`, Django or SQLAlchemy. Halts beside dark seats, apart from N11's script. An upgrade of several cells. The simulator, the models and the fuzzers.
`chaos.py` as an ordinary user. Any commit after a352e535, on which only the last three runs and the scripts ran.
