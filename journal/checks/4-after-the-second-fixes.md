# Fourth check of the promises, at af753d1

**Under load, no acked write was lost, and no rollback, fork, stale read or reused counter showed**, in 1,551,136 recorded calls through
2,729 faults and at least 38 recoveries. Of the 134 known reproducers, 133 pass, and C1 gave no clear verdict.
**21 promises are still broken**: 15 by the README's known issues, four by this check's three finds, and two by the open bug of jittering links.
The other 69 held, two of them checked only in part.

| New | Breaks | What happens | Cause |
|---|---|---|---|
| 1 (H48) | P11, P20 | A key-value boot on an honest copy that lags by 1.15 to 1.35 s fences the owner, and then ends `unavailable`. Nobody owns the volume until another boot. It is in 0.3 too. | A boot has 16 attempts to reach its fence, and only 8 after it, though the copy needs the same time again. |
| 2 (H94) | P79, P88 | `bench --mesh` exits 1 on any mesh of two or more cells. It worked in 0.3 and at 472f618. | Since the fix of A16, such cells create only volumes that an order has entered, and `bench` enters none. |
| 3 (H95) | P79 | In a far cell with no fault, a boot that keeps losing its claim says that no majority answered. It is in 0.3 too. | By reading, its timeout comes before its last attempt. |

Each repeats on real processes, and passes without its trigger. **Find 2 weakened this check.** `chaos.py` ran without its background load of 300 programs,
which it does not count as a failure, and its second deck cannot play an overload. Run both decks again once that is fixed.

## What was run

Every node, relay and program was its own process, from an unchanged release build, on a machine with a load of 100 to 280 on 32 cores.
Each seed was new, and is 8406 followed by the three digits below.

| Run | Seeds | Calls | Faults | Recoveries | Result |
|---|---|---|---|---|---|
| `chaos.py`, first deck | 111 | 137,090 | 379 | 4 | Clean |
| `chaos.py`, second deck | 112 | 76,658 | 120 | 0 | **Unfinished**, by find 2 |
| The same without overloads | 120 | 179,544 | 510 | 0 | Clean |
| `chaos.py`, with a limited key | 121 | 108,557 | 328 | 4 | Clean (note 1) |
| `power.py`, and with 1,100,000 records (confirmed calls only) | 104, 113 | 51,373 | 23 | Not counted | Clean |
| *Languages*: C, the bare API, Python, SQLite connections | 102, 107 | 65,407 | 370 | 10 | Clean (note 2) |
| *Mixed* with 0.3, and with 0.2 | 103, 108 | 305,270 | 165 | 4 | Clean |
| *Upgrade* from 0.3 under load, then recoveries | 101, 106 | 103,908 | 135 | 14 | Clean (note 3) |
| *Seats*, *Votes*, *Zones* | 105, 117, 114 | 136,159 | 236 | 2 | Clean |
| *Far*: a round trip of 29 to 48 ms | 115, 122, 123 | 160,375 | 235 | 0 | Three boots showed find 3. |
| *Races* of five clones, near and far | 124 to 127 | 199,893 | 207 | 0 | 26 boots showed find 3. |
| *Lossy* | 119 | 26,902 | 21 | 0 | No call failed. |

`chaos.py`'s checker judged all but the last, and caught its 19 planted forgeries in each of its three finished runs.
*Holders* (118) had 2 recoveries race 3 rivals and 2 replays, and only one successor served each time.

1. Seed 116 could not set up. The key now needs `--order set-program` to create volumes in a mesh of several cells, as the changelog says.
2. The checker flagged 25 boots as `fenced`, as in the earlier checks: those programs make a call before they report their boot. It also flagged four idle
   instances that outlived a recovery. Those test programs learn of their end only in a call.
3. Of 44,061 calls during the upgrades, five failed. All came from readers that the driver ties to one node, with a timeout of 0.25 s.

## Scripts

D17 now passes. A40 passed in 174 s, after it had run out of the runner's 300 s. C1 needs four idle cores, and had none. It failed to set up once, then missed
its bound while it was draining at 587 writes a second, and then passed with 4 s to spare.

Of 130 testers' scripts, 124 pass. Two show H35. One shows that links which jitter by 40 ms fail the boots of a bare majority of five, which the README does not list.
Those of F26, F62 and F63 are out of date, and corrected ones of the first two pass.

## Verdicts

"Held" means only that nothing here broke it. The known issues are those of the README at 6b0db84, which changes only the version, a test and documents. Of them, only H35 was run.

| Broken | By |
|---|---|
| P6, P71 | H35 |
| P8, P10, P72 | H10 |
| P11, P20 | **Find 1** |
| P13 | H31, H37, H46, H47 |
| P17, P18, P65, P69 | A22, H51 |
| P19, P70 | A12 |
| P35, P36 | Jittering links |
| P39 | D05 |
| P45 | A founder that died before its first write |
| P67 | I09 |
| P79, P88 | **Finds 2 and 3** |

| Held | Evidence |
|---|---|
| P1 to P5, P7, P9, P12, P15, P16, P21 to P28, P33, P38, P40, P44, P46, P49, P51, P52, P54, P57, P59, P62, P63, P66, P68, P73, P78, P80, P83, P89 | The record, and the scripts |
| P29 to P32, P34, P37, P42, P58, P61, P64, P74 to P76, P82, P84 | Probes, and the scripts |
| P43, P90 | *Upgrade*, *Mixed* and *Seats* |
| P47 | *Holders* |
| P14, P48, P50, P55, P56, P60, P77, P81, P85 to P87 | Scripts |
| P41, in part | Floods and scripts. No overload was played under faults, and C1 is unclear. |
| P53, in part | A probe and scripts. The day's expiry was not played. |

## Not run

The known bugs' patches, the simulator, `chaos.py` as an ordinary user, long outages, the soak, and lost TCP packets.

## After find 2 was fixed

Both decks of `chaos.py` ran again at d602d81, with their background load and an overload (seeds 8506101 and 8506102). They recorded 742,503 calls
through 1,663 faults and 9 recoveries, with no violation, and each caught its 19 planted forgeries.
