# Second check of the promises, at 7057249

**Under load, no acked write was lost, and no rollback, fork, stale read or reused counter showed**, in 7,831,769 recorded calls through
10,597 faults and 266 recoveries. The record broke one promise, P35, with one failed boot. Of the 134 known reproducers, 133 pass.
**31 promises are still broken**, by the known issues and by the newest finds. Thirteen finds have no file in the journal yet, two of them from this check. The other 59 held, four of them checked only in part.
The worst are G31 and A01, which can lose a bare volume, and A16 and A17, which give a name two volumes or a cell two foundings.

## What was run

Every node, relay and program was its own process, from an unchanged release build, on a busy machine. Main moved meanwhile, so there are four commits:
**A** is a0e4d75, before the changes to membership and elections. **B** is 7ce02bd, with them. **C** is ce9f2fa. **D** is 7057249, with one more change to elections and
more fixes to the SDK and SQLite. The verdicts are for D. Each seed was new, and is 7206 followed by the three digits below.

| Run | Seeds and commits | Calls | Faults | Recoveries | Result |
|---|---|---|---|---|---|
| `chaos.py`, first deck | 101 A, 301 C | 871,694 | 2,098 | 27 | Clean |
| `chaos.py`, second deck | 102 A, 302 C | 739,657 | 1,595 | 0 | Clean |
| `chaos.py`, both decks | 201 B, 401 D | 2,350,961 | 4,031 | 26 | Clean (note 1) |
| `power.py` (confirmed calls only) | 103 A, 303 C, 402 D | 233,857 | 161 | 96 | Clean |
| `power.py` with 1,100,000 records (the same) | 104 A, 304 C | 274,924 | 17 | 16 | Clean |
| *Languages*: C, the bare API, Python, eight SQLite connections | 105 A, 305 C, 405 D | 242,144 | 854 | 26 | Clean (note 2) |
| *Mixed* with 0.3, and with 0.2 in seed 204 | 106 A, 203 B, 204 B, 307 C | 1,660,787 | 444 | 6 | Clean (note 3) |
| *Seats* | 108 A, 109 A, 202 B, 310 C, 403 D | 616,820 | 724 | 14 | Clean (note 3) |
| *Upgrade*: three running cells of 0.3 are upgraded by the manual, recovered, and then struck | 111 A, 112 A, 306 C, 406 D | 455,826 | 378 | 55 | G43 stopped seed 111 (note 4) |
| *Votes*: the faults behind C03 and D13 | 207 B, 404 D | 192,082 | 141 | 0 | Clean |
| *Far*: a round trip of 54 to 90 ms between nodes | 205 B | 87,115 | 117 | 0 | G41 (note 5) |
| *Long*: outages of 30 s | 206 B | 105,902 | 37 | 0 | Clean |

`chaos.py`'s checker judged all of these, and caught its 19 planted forgeries in each of its own six runs. "Faults" includes orders and the steps of an upgrade.
Two testers' drivers were also clean at B, and are not in the totals: Python's SQL (seed 208) and recoveries (209).

*Holders* (110 A, 113 A, 308 C, 309 C) had three or five root holders, with a threshold of two. Rival recoveries, each with its own copy of the mesh directory, signing key and disks, asked
the holders in random order, and at once. Each of 16 recoveries left exactly one successor serving, with the latest write. None of 33 rivals served, nor did any of 16 replays of a used plan.

1. In seed 201 the checker flagged `volume inspect` for being two counters past the last write, where it allows one. The SDK makes an empty write to start a checkpoint and one to end it,
   the disk had such a checkpoint, and `volume verify` gave the same counter. The fault is the checker's.
2. The checker flagged 53 boots as `fenced`. Those test programs make a call before they report their boot. It also flagged two idle test programs, in C and Python, for outliving
   a recovery. They do not wait for `ended`, as the manual says they must. The faults are the tests'.
3. Seeds 106 and 108 stopped early by their drivers' faults: a config that lacked a cell, and one that kept removed seats. Their records had no wrong answer.
4. During the three full upgrades 71,715 calls were confirmed. The only ones that failed were those of a reader that was pinned to a stopped node, and those in flight at the power cut that followed.
5. Four boots timed out after 4 s. Three raced clones that won. The fourth had no rival, and waited through five terms of an election.

## Scripts

| | A | C | D |
|---|---|---|---|
| Known reproducers that pass | 132 of 134 | 133 of 134 | 133 of 134 |
| Testers' scripts that pass | 37 of 56 | 42 of 65 | 55 of 71 |

At A, C21 also showed, and eight scripts were run again once their set-up was complete. At D these do not exit 0.

| Script | At fault | What happens |
|---|---|---|
| D17, F62, G08 | Product | Known issues. The README does not list G08's case. |
| G31 | Product | A write is acked after a closed segment of a bare log was overwritten, and then no disk boots. |
| G32, G35 | Product | A cancelled `aio` write is refused unseen, and a later call succeeds. |
| G33 | Product | After a backup, each append to a preallocated log is slow. |
| G34 | Product | The register of volumes still goes back if settling an order fails once. |
| G21, G22 | Product | Unanswered requests, or a stuck move of programs of 0.3, starve a host's other programs. |
| G23 | Product | After an outage of 40 s, a move sleeps for 25 s more. |
| G24 | Product | A recovery node does not start if the record of disks cannot be written. |
| G42 | Product, or its manual | A stall of the network for over a second causes an election. |
| F85's cost | Product | A limited key's thread cannot pin itself. |
| **G41**, new | Product | Voters a round trip of 90 ms apart split their votes when the leader dies. With a timeout of 4 s, 7 boots of 207 failed (0.3: 4 of 106). At 10 ms none of 108 did. |
| F26 | Script | It deletes `rules.json`, which the runbook now keeps. The corrected script passes. |
| F63 | Script | It expects exit 0 from a halt beside silent spares, which G11 showed to be unsafe. |

**G43**, also new, has no script: the upgrade guide's loop stops at the first spare, because `order permit` exits 1 for one.

## Verdicts

"Held" means only that nothing here broke it. A16, A17 and D17 were shown again by their tests at B, and A16 by a script at D. The open parts of A01, A12, A15, A22, C08, D05, F07, F59 and F91 are
taken from the journal, and were not run. F53, G05, G08, F85's cost and G33 are open bugs that break no numbered promise.

| Promise | Verdict | Evidence |
|---|---|---|
| P1 | Held | Record, with real power cuts |
| P2 | Held | Record |
| P3 | **Broken**: A01, G31 | Held in the record |
| P4 | Held | Record |
| P5 | **Broken**: F59 | Held in the record |
| P6 | **Broken**: A15, F91, G32, G35 | Held in the record |
| P7 | **Broken**: G31 | Held in the record |
| P8 | **Broken**: A16 | Held in the record |
| P9 | **Broken**: A17 | No stale or damaged disk booted in the record. |
| P10 | **Broken**: A16, A17 | Held in the record |
| P11 | Held | Record |
| P12 | Held | Record |
| P13 | Held | Record and scripts. D05 and G21 delay boots, and are under P39 and P49. |
| P14 | Held | Probes |
| P15 | **Broken**: A16, by reading: a retired name, while its cell does not answer | Held in the record |
| P16 | **Broken**: A16, A17 | Held in the record |
| P17 | **Broken**: A22 | Held in the record |
| P18 | **Broken**: A22 | Held in the record |
| P19 | **Broken**: A12, F07 | Held in the record |
| P20 | Held | Record and scripts |
| P21 | Held | Record |
| P22 | Held | Record and scripts |
| P23 | Held | Record and scripts |
| P24 | Held | Record, with two failures of 30 s |
| P25 | Held | Record, and a probe |
| P26 | **Broken**: G23, for a move only | Held in the record, with eight outages of 30 s |
| P27 | Held | Record, with 28 rejoins from old disks in a cell of over a million records |
| P28 | Held | Record and scripts. *Votes*: 107 rejoins beside a deaf voter, each within 0.5 s. |
| P29 | **Broken**: A17 | No impostor got in, in probes of a twin cell, another mesh, an altered image and an edited manifest. |
| P30 | Held | Record, and probes of a clone of each voter |
| P31 | Held in part | *Seats*. *Votes*: no voter lost its vote in 30 cuts from its leader. The rule about zones was not tried. |
| P32 | Held | *Votes*, and probes |
| P33 | Held | Record |
| P34 | Held | No recovery lacked a log. Probe: with 302,000 records, a node used at most 35% of its stated room. |
| P35 | **Broken**: G41, G21, G22 | One boot failed in *Far*. No write of 1,799,122 failed through ten kills. |
| P36 | Held | Record and scripts |
| P37 | **Broken**: G42 | Four pauses of a whole cell caused no election. |
| P38 | Held | Record and scripts |
| P39 | **Broken**: D05 | Nothing forged was accepted. |
| P40 | Held | Record, and every platform in *Upgrade* |
| P41 | **Broken**: G21, G22 | Five overloads healed, with nodes of at most 121 MiB. |
| P42 | Held | Probe at A: 6,000 boots at once took 2.5 s, and no write failed. |
| P43 | Held | *Upgrade*, *Seats* and scripts |
| P44 | **Broken**: G24, by which a node offers no log | No recovery lost a write. |
| P45 | **Broken**: F62 | Held in the record |
| P46 | Held | Record and scripts |
| P47 | Held | *Holders* |
| P48 | Held | Record and scripts |
| P49 | **Broken**: G21 | Held in the record (note 2) |
| P50 | Held | Scripts. `attack`: 29 of 29 for `kv`, `limiter` and `sql`. |
| P51 | Held | Record and scripts |
| P52 | Held | Record, where A39 broke it before, and scripts |
| P53 | Held in part | Probe and scripts. The day's expiry was not played. |
| P54 | Held | Record and scripts |
| P55 | Held | Record and scripts |
| P56 | **Broken**: F62 | Held in the record |
| P57 | Held | Record and scripts |
| P58 | Held | Probe |
| P59 | Held | Record and scripts |
| P60 | **Broken**: D17 | The other scripts pass. |
| P61 | Held | Probes and scripts |
| P62 | **Broken**: G23, which only delays | Held in the record |
| P63 | Held | Record and scripts |
| P64 | Held | Probe and scripts |
| P65 | **Broken**: A22 | Held in the record |
| P66 | Held | Record and scripts |
| P67 | **Broken**: F59 | Held in the record, where A23 broke it before |
| P68 | Held | *Languages* and scripts |
| P69 | **Broken**: A22 | Held in a probe of eleven settings and statements, at A |
| P70 | **Broken**: A01, A12, F07, G31 | Held in *Languages* |
| P71 | **Broken**: C08, F91, G32, G35 | Held in *Languages* |
| P72 | **Broken**: A16 | Held in the record |
| P73 | Held | Record |
| P74 | Held | Probes and scripts |
| P75 | Held in part | No planted value was in any file or log. The network was not searched. |
| P76 | Held in part | No planted value was in a node's files. The links were not examined. |
| P77 | Held | Scripts, with the six of A32 to A34 |
| P78 | Held | No stray process after a run |
| P79 | **Broken**: C08, G34 | Held in the record |
| P80 | Held | Record and scripts |
| P81 | Held | Scripts |
| P82 | Held | Record, a probe and scripts |
| P83 | Held | Record and scripts (note 1) |
| P84 | Held | Ten lists of 302,000 records, each with a node killed in the middle |
| P85 | Held | Record |
| P86 | Held | Scripts |
| P87 | Held | Scripts |
| P88 | Held | Scripts. `bench` and `attack` raised no false alarm. |
| P89 | Held | Record and scripts |
| P90 | Held | *Upgrade*, *Mixed* and scripts. G43 is a fault of the guide, and causes no outage. |

## Not run

The known bugs' patches, so D03 and D14 were not played on real processes. The simulator, runs as an ordinary user, lost packets, and `clients_sweep.py`.
*Holders*, *Mixed*, *Far*, *Long* and the cell of 1,100,000 records were not run again at D.
