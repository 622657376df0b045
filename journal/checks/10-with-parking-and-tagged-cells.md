# Tenth check of the promises, at ca6eef94 and 8f031aea

This check followed the node's new write loop, the relays' new hedging, parking, tagged names, drains and lockouts.
It recorded 3,528,040 calls in 13 runs. **Every run was clean, and it found no bug.** No run was repeated: each has its own seed.
It is smaller than the ninth check, and its runs of drains and lockouts are short.

## What was run

Every node, keeper, relay and program was its own process, from an unchanged release build. Up to five runs went at once, beside other work,
on 32 cores. Each seed is 10108 followed by the three digits below. `power.py` counts only confirmed calls.

| Run | Commit | Seed | Load at its start and end | Calls | Faults |
|---|---|---|---|---|---|
| *Parking*, 3 voters | ca6eef94 | 100 | 23, 25 | 137,564 | 38, with 6 recoveries |
| `chaos.py`, first deck | ca6eef94 | 101 | 20, 44 | 884,493 | 1,057, with 13 recoveries |
| `chaos.py`, second deck | ca6eef94 | 102 | 44, 159 | 659,919 | 1,020 |
| `power.py` | ca6eef94 | 103 | 20, 29 | 87,292 | 36 |
| `power.py`, 1,100,000 records | ca6eef94 | 104 | 29, 55 | 80,325 | 4 |
| *Parking*, 5 voters | 8f031aea | 110 | 20, 45 | 81,826 | 27, with 3 recoveries |
| *Parking*, 3 voters and 2 spares | 8f031aea | 111 | 45, 45 | 81,648 | 29, with 4 recoveries |
| *Cells* | 8f031aea | 112 | 20, 32 | 40,555 | 57, and 3 of `recover --all` |
| *Lockouts* | 8f031aea | 113 | 29, 37 | 3,124 | 37 |
| `chaos.py`, first deck | 8f031aea | 121 | 32, 73 | 719,208 | 926, with 10 recoveries |
| `chaos.py`, second deck | 8f031aea | 122 | 45, 172 | 613,895 | 943 |
| `power.py` | 8f031aea | 123 | 55, 45 | 78,250 | 37 |
| `power.py`, 1,100,000 records | 8f031aea | 124 | 45, 80 | 59,941 | 4 |

`power.py` ran unchanged. `chaos.py` had one change: it gets its volumes' names from `volume name`. A trial of that for 14 s on a debug build
was clean, and is outside the totals. Neither driver runs keepers. The other three were written for this check, and have had no second reader.

- *Parking* plays 22 kinds of fault, and each run played them all. SIGTERM and SIGABRT go to all nodes, to majorities and in quick succession.
  They are mixed with a minority that is killed, paused, silently cut off or without power, and with hung disks, scrambled links, and keepers that are
  killed, paused or restarted. Nodes that missed writes resume with a bare majority. A cell that may resume must ack a write within 25 s, with no key,
  and a program that waits 60 s may fail no call except across a recovery. A cell must serve nothing while only a minority is back, while a majority
  has the disks of an earlier parking, or once a majority's keepers have died. Cells are also recovered while parked, and after a power cut as they resume.
- *Cells* ran 8 drains, 7 rebalances and 4 creations on three cells, while each cell lost a node or parked. The first try of a drain or rebalance was
  killed at random. No call could fail except across a recovery. After each step, every volume had to be listed once, a drained cell empty,
  and a rebalanced mesh even. It had at most 35 volumes, of which 7 were busy.
- *Lockouts* sent wrong guesses over HTTPS to every live launch of a limiter, through kills, clones, an old disk and parking.
  It got 72 verdicts of `wrong` and 2,787 of `locked`. No lockout of 3 s ended early, and each account's lockouts did end.

## The judges can fail

Each run of `chaos.py` and of *Parking* doctored its record in 19 ways, and the judge caught them all. *Cells* showed 16 of the 19. It has no SQL program,
which three of them need. *Lockouts* caught a forged early verdict. The new checks on the waiting program and on placement were given no forgery.

## Verdicts

"Held" means only that nothing here broke it. The known issues were not run, and the promises that they break stay broken.

| Verdict | Promises | Evidence |
|---|---|---|
| Held | P1 to P13, P15 to P23, P26, P28, P33, P35, P36, P38 to P41, P44, P46, P48, P49, P52, P59, P62, P63, P72, P73, P78, P84 | The four shared runs |
| Held | P25, P27 | *Parking*, and `chaos.py` for a majority that did not park. SIGABRT stood in for a failed allocation, and no node really panicked. |
| Held in part | P93 | *Cells*: drains and rebalances, but no retirement and no idle program |
| Held in part | P91, P94 | *Cells*: honest use only. No name was created twice or in a wrong cell, and no plan was unusual. |
| Held in part | P95 | *Lockouts*, with one honest time server and no sliding limit |
| Held in part | P24, P30, P32, P43, P45, P51, P55 to P57, P65 to P67, P75, P79, P80, P82, P83, P85, P89 | Only what the record touches |
| Not checked | P14, P29, P31, P34, P37, P42, P47, P50, P53, P54, P58, P60, P61, P64, P68 to P71, P74, P76, P77, P81, P86 to P88, P90, P92, P96 | *Lockouts* attested each launch, but met no impostor. |

A second reader found a bug in parking that this deck misses: a node that resumed on a full disk threw its baton away at the next SIGTERM.
The deck never fills a disk.

## Not run

Cloned keepers, and floors during parking. An upgrade from 0.4. The ninth check's five drivers, and the reproducers. `chaos.py` as an ordinary user.
The simulator, the models and the fuzzers. Any commit after 8f031aea.
