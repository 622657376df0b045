# Fifth check of the promises, at 6e06c27

**Under load, no acked write was lost, and no rollback, fork, stale read or reused counter showed**, in 7,342,843 recorded calls through
11,143 faults and 321 recoveries. **One run of `chaos.py` failed**: 11 boots timed out while the machine's disk was slow (note 1).
None of the 134 known reproducers shows its bug, though one of D11's seldom sets up.

**32 promises are broken**, by the README's known issues and by 17 new finds. The other 58 held, one of them checked only in part.
The finds are other testers'. This check ran each one's script on the same build, and each showed its bug. It found no further bug.

| New | Breaks | What happens |
|---|---|---|
| 1 | P66, P67 | On a nearly full volume, SQLite's transaction is rolled back unseen, and a later `BEGIN` saves half of it. It is new since 0.3. |
| 2 | P1, P66 | After two greenlets have interleaved in `withhold`, a plain commit returns unacked, and is lost. |
| 3 | P24, P28, P44, P45 | A spare that restarts while a majority's disks fail closes the cell. If both spares are lost instead, no plan is accepted, though every voter's memory was saved. |
| 4 | P59 | A cell whose install was cut off misses a revocation, and serves that machine. |
| 5 | P55, P56 | A withdrawn revocation takes effect after a second `order submit` in an outage. |
| 6 | P13, P62, P63 | A moved volume never boots again once its old cell is given up, if the register missed the move. |
| 7 | P5, P67, P71 | A failed closure in Python or C is not in doubt, though its other writes stay. |
| 8 | P67, P71 | Python's `RETURNING` undoes what `RAISE(FAIL)` keeps. It is new since 0.3. |
| 9 | P67 | A refused write with `RETURNING` has no cause, though its transaction is gone. |
| 10 | P28, P35 | On disks that take 200 ms to sync, an election under load takes many seconds, and boots fail. **The record showed this too.** |
| 11 | P79 | A quick restart of the platform makes it refuse a true image, with exit 5. |
| 12 | P79, P83 | `volume verify` exits 5 for a true disk, in a directory from before the second cell. |
| 13 | P80 | `status` calls a healthy cell closed, from a directory whose seats have all been replaced. |
| 14 | P71 | Python frees bare keys before an exit handler. |
| 15 | The manual | `recover halt` exits 0 while the cell goes on acking, if the config lacks two seats. |
| 16 | The manual | A merge brings back a cell that was given up. |
| 17 | The manual | `--new` accepts a used name between `order set-program` and the next boot. |

## What was run

Every node, relay and program was its own process, from an unchanged release build, on a machine with a load of 64 to 187 on 32 cores.
Each seed is 9506 followed by the three digits below. All were new, and only 102 was used twice.

| Run | Seeds | Calls | Faults | Recoveries | Result |
|---|---|---|---|---|---|
| `chaos.py`, first deck | 101 | 232,572 | 607 | 11 | Clean |
| `chaos.py`, second deck | 102 | 245,619 | 662 | 0 | **11 failed boots** (note 1) |
| The same with its files in memory, and on disk with a new seed | 102, 181 | 636,004 | 1,454 | 0 | Clean |
| `chaos.py`, both decks, as an ordinary user | 108 | 443,466 | 979 | 8 | Clean |
| `chaos.py`, with a limited key | 115 | 245,025 | 555 | 5 | One false alarm (note 2) |
| `power.py`, and with 1,100,000 records (confirmed calls only) | 103, 104 | 127,245 | 34 | 22 | Clean |
| *Languages*: C, the bare API, Python, SQLite connections | 106 | 84,856 | 285 | 9 | Clean (note 3) |
| The same, each launch on the library of 0.3 or the new one | 160 | 150,193 | 398 | 11 | Clean (note 3) |
| The same four under power cuts and a full host disk (confirmed calls only) | 150 | 36,977 | 86 | 45 | Clean (note 3) |
| *Mixed* with 0.3, with 0.2, and with 0.3 again | 107, 116, 180 | 872,649 | 337 | 5 | Clean; the last is unfinished (note 4) |
| *Upgrade* from 0.3 and from 0.2 under load, then recoveries | 105, 117 | 494,080 | 301 | 45 | Clean (note 5) |
| *Seats*, *Votes*, *Zones* | 111 to 113 | 421,897 | 374 | 2 | Clean |
| *Far*, and outages of 30 s | 110, 109 | 216,723 | 162 | 0 | Clean |
| *Packets* | 120 to 122 | 1,946,167 | 186 | 4 | Clean |
| *Pile* | 140 to 142 | 610,973 | 1,427 | 0 | Clean; 141 is unfinished (note 6) |
| *Crash* | 170, 171 | 390,454 | 2,695 | 125 | Clean |
| *Ledger* | 130 to 132 | 187,943 | 601 | 29 | Two false alarms (note 7) |

`chaos.py`'s checker judged all of these, and caught its 19 planted forgeries in each of the six runs of `chaos.py`.
**The background `bench` ran in all six**: 48 of its 49 rounds acked over 20,000 writes each, and one could not start for want of a leader.
Each run of the second deck played an overload of 6 million writes, in which no node took over 83 MiB.

Four drivers are new.

- *Packets* gives each node and gateway a network stack of its own, behind a router that drops real packets. It plays random loss,
  lost large packets, lost SYNs, a firewall that forgets its flows, and machines that vanish without closing their connections.
- *Pile* pauses, cuts, slows and breaks the disk of every node at once, each to its own beat. Only a minority restarts, and only in
  cells without spares, so it cannot meet find 3. Each cell must then heal, and the slowest took 3.2 s.
- *Crash* does the same with any number of restarts and changes of voters, cuts the power in the middle, and recovers.
- *Ledger* has three operators, each with its own directory and key, race to create, move, upgrade and retire the same names while
  their commands are killed. It checks boots, `order list`, `events`, `volume inspect`, `list` and `verify` against the record, and stops
  a node whenever `/readyz` allows it. Its own checks were not tried on forgeries.

Outside the totals:

- Four outages of ten minutes: the disks of one, two and three voters, and a paused majority. Each cell served within 0.5 s of the repair.
- *Lossy* (119): 42,349 calls through 28 faults, and none failed.
- *Holders* (118): 3 recoveries raced 6 rivals and 3 replays, and only one successor served each time.
- Probes of forged nodes and twin cells, orders, a large cell, narrow links, the wire, zones and boot storms all held.

1. The failures fell in 16 s during which the machine's syncs took 0.2 to 0.3 s. Nine were in a cell whose leader was killed twice then, and
   whose elections took about 4 and 5 s, which is find 10. Two were clones that raced in a cell with no fault, and blamed the majority, as in H95.
   The run in memory is the control, and does not cancel the failure.
2. `volume inspect` was two ahead of the last write, and the checker allows one. The log on the disk holds both: an empty write began a checkpoint,
   and another ended it. `volume verify` gave the same counter. Seed 114 could not set up, since its key lacked `--order set-program`.
3. The checker flagged 35 boots of seed 106 as `fenced`, since those test programs make a call before they report their boot. Seed 160 left out that check,
   and seed 150 the check that an idle instance ends after a recovery, which those programs learn only in a call.
4. It left a recovery node on 0.3, and the plan was refused. The manual asks for recovery nodes of this release.
5. Of 69,523 calls during the upgrades, one failed. It was sent as the driver cut the power for the first recovery.
6. The driver started a node on a read-only disk, where it exits 1 as the manual says, and did not start it again as systemd would.
7. Both were the driver's. It signed with a newer key than the recovery's, which is one of P49's exceptions, and it took an order's step from `running` to `refused` for a change.

## Scripts

Of the known reproducers, 133 pass, C1 and A40 among them. Nine of those first lacked a path, a Python or the example `confined`.
D11's `one-host-blocks-every-plan.py` must win a race to set up. It did so once in ten runs, and then passed. At 472f618 it set up five times of five.
Why it has become harder is not known. A developer then ran a copy that also stops the node as its append is held back. That set up and passed four
times of four, and showed the bug in 0.3.

Of 150 earlier testers' scripts, 139 pass, and one needs Python 3.14. Seven show known issues: H35, H96, I19, a bare successor beside a busy owner, and the panic of `bench`.
One that passes on Python 3.12 shows I16 on 3.11. That of I13 passes only on 3.11, as its file says. Those of F26, F62 and F63 are out of date, and F26's corrected one passes.

## Verdicts

"Held" means only that nothing here broke it. Known issues that are not named under Scripts were not run, and are taken from the README.

| Broken | By |
|---|---|
| P1 | **Find 2** |
| P5 | **Find 7** |
| P6 | H35 |
| P8, P10, P72 | H10 |
| P11, P20 | H96 |
| P13 | **Find 6**, H31, H37, H47, H96 |
| P17, P18, P65, P69 | A22, H51 |
| P19, P70 | A12 |
| P24, P44 | **Find 3** |
| P28 | **Finds 3 and 10** |
| P35 | **Find 10** |
| P39 | D05 |
| P45 | **Find 3**, I20, and a founder that died before its first write |
| P55, P56 | **Find 5** |
| P59 | **Find 4** |
| P62, P63 | **Find 6** |
| P66 | **Finds 1 and 2**, I19 |
| P67 | **Finds 1, 7, 8 and 9**, I09 |
| P71 | **Finds 7, 8 and 14**, H35, I16 |
| P79 | **Finds 11 and 12**, H95, and the panic of `bench` |
| P80 | **Find 13** |
| P83 | **Find 12** |

| Held | Evidence |
|---|---|
| P2 to P4, P7, P9, P12, P15, P16, P21 to P23, P25 to P27, P33, P36, P38, P40, P41, P46, P48, P49, P51, P52, P54, P57, P68, P73, P78, P89 | The record, and the scripts |
| P14, P81, P84 to P86 | *Ledger*, and the scripts |
| P29 to P32, P34, P37, P42, P58, P61, P64, P74 to P76, P82 | Probes, and the scripts |
| P43, P90 | *Upgrade*, *Mixed*, *Seats*, and *Languages* on both libraries |
| P47 | *Holders* |
| P50, P60, P77, P87, P88 | Scripts |
| P53, in part | A probe and scripts. The day's expiry was not played. |

## Not run

The known bugs' patches, the simulator, Python 3.14, and any commit after 6e06c27. No driver slows the syncs of every disk on purpose, or restarts
a spare while a majority's disks fail and then waits for the cell to heal. Those are the faults of finds 10 and 3.
