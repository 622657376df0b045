# Seventh check of the promises, at 468fedda

**Under load, no acked write was lost, and no rollback, fork, stale read or reused counter showed**, in 6,515,993 recorded calls through
9,431 faults and 144 recoveries. Both decks of `chaos.py` were clean. **One extra run of it failed**, by a fault of the driver (note 1).
None of the 134 known reproducers shows its bug, though one of D11's set up only once in six runs.

**31 promises are broken**: 29 by known issues, and two more by this check's finds. Each find showed in two runs of two.

| Find | Breaks | What happens |
|---|---|---|
| 1 | P55, P56 | A host copies a pending revocation into its own `floors/`, and a merge without `--trust` takes that unasked. The order is then withdrawn and refused, and its file deleted, but the next cell enforces it. **K17's fix brought it.** It passes at 716334ad, and with an honest host. |
| 2 | P79 | A node that a signing key has halted still logs "halted by the root keys", in a line that K23 missed. |

## What was run

Every node, relay and program was its own process, from an unchanged release build. The two decks ran first, at **a load of 30 to 67 on 32 cores**,
and the rest at 60 to 155. Each seed is 9707 followed by the three digits below. All were new.

| Run | Seeds | Calls | Faults | Recoveries | Result |
|---|---|---|---|---|---|
| `chaos.py`, first deck | 101 | 682,497 | 993 | 10 | Clean |
| `chaos.py`, second deck | 102 | 751,080 | 1,059 | 0 | Clean |
| `chaos.py` as an ordinary user, and with a limited key | 108, 115 | 679,207 | 1,428 | 15 | Clean |
| `chaos.py`, only `halt_woken` | 182 | 395,477 | 750 | 0 | **1 halt in 16 plays** (note 1) |
| The same with the driver mended | 182, 183 | 995,613 | 2,416 | 0 | Clean, in 45 plays |
| *Languages*: C, the bare API, Python, SQLite connections; then on both libraries | 106, 160 | 248,862 | 678 | 19 | Clean (note 2) |
| *Upgrade* and *Mixed* with 0.3, as the drivers were | 105, 107 | 388,073 | 100 | 7 | Stopped at their first move (note 3) |
| *Upgrade* from 0.3 and from 0.2 under load, then recoveries | 105, 117 | 441,581 | 279 | 42 | Clean (note 4) |
| *Mixed* with 0.3, and with 0.2 | 107, 116 | 1,102,863 | 255 | 4 | Clean |
| *Seats*, *Votes*, *Zones*, *Packets* | 111 to 113, 120 | 576,126 | 410 | 9 | Clean |
| *Ledger*, *Pile*, *Crash* | 130, 140, 170 | 254,614 | 1,063 | 38 | Clean |

`chaos.py`'s checker judged all of these, and caught its 19 planted forgeries in each of the seven runs of `chaos.py`.
The background `bench` acked over 24,000 writes in each of its 69 rounds.

These are outside the totals, and all held:

- `power.py` (103), with 1,100,000 records (104), and with the four kinds of program (150): 125,792 confirmed calls.
- *Swallow* (200), a new driver with its own checker. Python programs, with and without `greenlet`, run random SQL in plain calls, `withhold` and `transact`, and
  catch every error. Each error's claim was true, in 39,669 calls through 3,628 cut links and 88 faults of nodes. The checker caught 4,956 of 4,956 forgeries (note 5).
- *Holders* (118): 3 recoveries raced 6 rivals and 3 replays. *Lossy* (119): 32,483 calls through 33 faults, and none failed.
- Probes of forged nodes and twin cells, orders, a large cell, narrow links, the wire, zones and boot storms.

1. This explains the sixth check's note 2. The driver keeps one list of the nodes that its thief must leave alone, and a fault in one cell overwrites or clears
   another cell's entry. Here the other cell's fault ended within 0.25 s of the halt. So the thief reached a spare that had no links, which P52 lets it halt.
   The mended copy adds and removes only its own cell's entries. It has had no second reader.
2. As before, 47 boots were `fenced`, since one test program makes a call before it reports its boot.
3. Since K14, a move between cells of an earlier release needs one `cell install` first, as the manual says. The drivers now take that step. The checker flagged only
   the programs that the stopping drivers had killed.
4. Of 105,821 calls during the three upgrades, 5 failed or went unanswered. They were sent just as the driver cut the power for the first recovery.
5. A first, short run raised two false alarms. The checker took a transaction's repeated `rolled_back`, from before the body began, for an outage inside it.

## Scripts

| Of 208 earlier finds | Result |
|---|---|
| 187 | Pass, I13's only on Python 3.11. Eight were run again once they had their package or their Python. |
| 11 | Show open bugs: H35 (two), H96, J16, J26, J31, J86, J91, J93, J94 and J95. |
| 9 | Out of date, since a fix refuses or replaces one of their steps. Five pass once adapted (F26, J46, J63, K12, K13). F62, F63, J41 and K18 were not adapted. |
| 1 | Needs Python 3.14. |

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
| P24 | J64 |
| P28, P44 | J80, J84 |
| P30, P61 | C03 and K04, below level 4 |
| P32 | J86 |
| P35 | J82 |
| P39 | D05, and G21 in front of old nodes |
| P41 | C01, with old agents |
| P45 | A06, A08, I20, I21, J63 |
| P55 | **Find 1** |
| P56 | **Find 1**, K08 |
| P60 | A38 |
| P63 | K22, at level 2 |
| P67 | J91, J93, J94 |
| P70 | A12, J31 |
| P71 | H35, I16, J16, J92, J95 |
| P79 | **Find 2** |
| P80 | K03, K10 |
| P83 | J43 |

| Held | Evidence |
|---|---|
| P2 to P5, P7 to P10, P12, P15, P16, P21 to P23, P25 to P27, P33, P36, P38, P40, P46, P48, P49, P51, P52, P54, P57, P59, P62, P68, P72, P73, P78, P89 | The record, and the scripts |
| P14, P81, P84 to P86 | *Ledger*, and the scripts |
| P29, P31, P34, P37, P42, P58, P64, P74 to P76, P82 | Probes, and the scripts |
| P43, P90 | *Upgrade*, *Mixed*, *Seats*, and *Languages* on both libraries |
| P47 | *Holders* |
| P50, P77, P87, P88 | Scripts only |
| P53, in part | A probe and scripts. The day's expiry was not played. |

## Not run

The known bugs' patches, the simulator, Python 3.14, *Far*, long outages, and any commit after 468fedda. No driver slows every disk's syncs on purpose.
Find 1 was shown only for a revocation. By reading, it holds for floors too.

## Beside this check

Three other testers ran on the same commit, and broke promises that stand as held above: P38, P48, P49, P62, P68 and P74. Their finds are among the journal's L files.
The worst was a backup that SQLite called a success, though it was torn.
