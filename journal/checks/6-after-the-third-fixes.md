# Sixth check of the promises, at ff6f9486

**Under load, no acked write was lost, and no rollback, fork, stale read or reused counter showed**, in 3,173,830 recorded calls through
7,968 faults and 106 recoveries, not counting those of `power.py`. **Four of the nine runs of `chaos.py` failed**, by timeouts (note 1), by halts of a
woken spare (note 2) and by one false alarm (note 3). All 134 known reproducers pass.

**29 promises are broken**, by known issues and by the finds below. The finds came from tests of the fixes. This check ran each one's script,
and each showed its bug. No script of the fifth check's 17 finds shows its bug any more, though J80, K03 and K08 are partly open.

| Find | Breaks | What happens |
|---|---|---|
| 1 | P59 | After a merge without `--trust`, a volume moves to a cell that a revocation misses. **Fixed by 716334ad** (K14), where its script passes. |
| 2 | The manual | The advice on `old_log` waits for a margin that never comes. **Fixed by 716334ad**, where its script passes. |
| 3 | P59 | A revocation that came by a merge is forgotten if the only cell is lost and its directory is deleted, against the runbook. |
| 4 | P71 | Beside greenlet, a closure commits what it made of an outage that it swallowed. A limiter in Python allowed five guesses of three. It is new since 0.3. |
| 5 | P67 | An open query gets no cause for a silent rollback, if its transaction has changed the schema. It is new since 0.3. |
| 6 | P67 | With an authorizer that denies savepoints, a failed insert leaves rows, though its error says that it did nothing. |
| 7 | P32 | Two nodes with slow disks trade a vote while a sound spare stands by: for all 60 s of one run, and for 32 s of another. |
| 8 | The manual | Reusing a given-up cell's name as the runbook says makes other copies of the mesh directory unusable. |

This check found two small things. **J19 and J91 are partly open, and are not among the README's known issues**, though J19 can lose a commit.
And a node that a signing key has halted logs that "the root keys halted this node".

## What was run

Every node, relay and program was its own process, from an unchanged release build, on a machine with **a load of 220 to 450 on 32 cores**.
Each seed is 9606 followed by the three digits below. All were new.

| Run | Seeds | Calls | Faults | Recoveries | Result |
|---|---|---|---|---|---|
| `chaos.py`, first deck | 101 | 390,033 | 1,163 | 15 | Clean |
| `chaos.py`, second deck | 102 | 494,862 | 1,165 | 0 | **15 boots and calls of 3 instances timed out** (note 1); **one halt** (note 2) |
| The same with its files in memory | 102 | 379,229 | 878 | 0 | Clean |
| `chaos.py`, only `halt_woken` | 182 to 185 | 733,974 | 1,762 | 0 | **6 halts in 42 plays** (note 2); one false alarm (note 3) |
| `chaos.py` at 716334ad: the first deck, and only overloads | 191, 190 | 272,287 | 813 | 4 | Clean |
| `power.py` (confirmed calls only) | 103 | 107,647 | 98 | Not counted | Clean |
| *Languages*: C, the bare API, Python, SQLite connections | 106 | 57,362 | 451 | 11 | Clean (note 4) |
| The same, each launch on the library of 0.3 or the new one, twice | 160 | 189,921 | 1,054 | 33 | 3 boots of 0.3 timed out in the first (note 5) |
| *Mixed* with 0.3 | 116 | 261,626 | 249 | 2 | One boot of 0.3 timed out (note 5) |
| *Upgrade* from 0.3 under load, then recoveries | 105, 117 | 286,889 | 335 | 41 | Clean (note 6) |

`chaos.py`'s checker judged all of these, and caught its 19 planted forgeries in each of the nine runs of `chaos.py`.
**The background `bench` ran in all nine.** In the two full decks, 32 of its 33 rounds acked over 17,000 writes each, and one could not start for want of a leader.

1. They fell within one minute, while an overload's `bench` was running 158 s late. The checker excuses only the 9 s in which the overload is meant to fall, so the
   late load is the likely cause. Syncs took 0.2 to 0.5 s for much of that minute, and the overloaded cell held an election. The cause is not proved, and the clean
   run in memory does not cancel the failure.
2. A signing key halted a paused spare within 0.25 s of its waking, after every voter had been replaced. Each time the spare's log shows that it had lost all its
   links and made no new one, which is when P52 allows a halt. The cell went on serving. The driver means to send that node nothing until it has new links.
   Why it still did is not known. Outside the totals, 6e06c27 gave 4 halts in 15 plays, so the fixes did not bring it. A copy of the driver that waits 1.5 s
   for its last request before it pauses the spare, and not 0.1 s, gave one in 31.
3. `volume inspect` was two ahead of the last write, which began a checkpoint, and `volume verify` agreed. The fifth check's note 2 explains it.
4. As in the fifth check, it flagged 29 boots as `fenced`, since those test programs make a call before they report their boot. It also flagged one idle Python
   program that outlived recoveries. That program does not wait for `ended`, and made no call after them.
5. All four were programs of 0.3 that booted in a live owner's directory, the kind of boot that H31 and J23 mended in the new library. No boot on the new library was flagged.
   *Mixed* with seed 107 was stopped at its start, since it was an old copy of the driver.
6. Of 49,338 calls during the upgrades, 13 failed or went unanswered. Eleven were sent as the driver cut the power for the first recovery. Two were reads that were
   pinned to one node, with a timeout of 0.25 s.

## Scripts

All 134 known reproducers pass. Six first lacked the example `confined`. Of the 57 scripts of the latest finds:

| Scripts | Result |
|---|---|
| 41 | Pass. |
| 4 | Out of date, since a fix now refuses one of their steps (J63, K12, K13, and H10 in that of J46). Each passes once it expects the refusal. |
| 4 | Show open bugs: J16, J26, J31 and J91. |
| 8 | Show the finds above. |

The scripts were first started with `SIGINT` ignored. All that send it were run again, and those results are the ones above. Find 1 had passed falsely.

## Verdicts

"Held" means only that nothing here broke it. Known issues that are not named under Scripts were not run, and are taken from the README and the journal.

| Broken | By |
|---|---|
| P1, P66 | J19 |
| P6 | H35 |
| P11, P20 | H96 |
| P13 | H37, H46, H47, H96, J21, J32 |
| P17, P18, P65, P69 | A22, H51, J04 |
| P19 | A12, H38, J26 |
| P28, P44 | J80, J84 |
| P30 | C03, below level 4 |
| P32 | **Find 7** |
| P35 | J82 |
| P39 | D05, and G21 in front of old nodes |
| P41 | C01, with old agents |
| P45 | A06, A08, I20, I21 |
| P56 | K08 |
| P59 | **Finds 1 and 3** |
| P60 | A38 |
| P61 | K04, below level 4 |
| P63 | K22, at level 2 |
| P67 | **Finds 5 and 6**, J91 |
| P70 | A12, J31 |
| P71 | **Find 4**, H35, I16, J16 |
| P80 | K03, K10 |
| P83 | J43 |

| Held | Evidence |
|---|---|
| P2 to P5, P7 to P10, P12, P15, P16, P21 to P27, P33, P36, P38, P40, P46, P48, P49, P51, P54, P57, P62, P68, P72, P73, P78, P79, P89 | The record, and the scripts |
| P52 | The same, but see note 2 |
| P43, P90 | *Upgrade*, *Mixed*, and *Languages* on both libraries |
| P14, P29, P31, P34, P37, P42, P47, P50, P53, P55, P58, P64, P74 to P77, P81, P82, P84 to P88, in part | Only what `chaos.py` and the scripts touch. Their own drivers and probes were not run. |

## Not run

The known bugs' patches, the simulator, the scripts of earlier finds, and Python 3.14. `chaos.py` as an ordinary user or with a limited key, `power.py` with a large cell,
and meshes of 0.2 under load. The drivers *Seats*, *Votes*, *Zones*, *Far*, *Packets*, *Pile*, *Crash*, *Ledger*, *Lossy* and *Holders*, the probes, and long outages.
At 716334ad, only two runs of `chaos.py` and the scripts of finds 1, 2, 3 and 8 were run. Finds 3 and 8 still show there. No later commit was run.
