# Twelfth check of the promises, on release 0.5

This check aimed faults at the coordinator and its near majority, ran programs in each language beside those of 0.4, and read every test that had lost lines since 0.4.
It then repeated the recorded runs on ab8f62f4, and again on the release's code, 06f2550b, where relays no longer keep to a core.
**Each had 21 runs, with 2,435,239 and 3,178,209 calls, and all were clean.**
No run of the product, before or after, lost an acked write or gave a wrong answer. [Several earlier runs failed](#before-the-last-fixes), most through their drivers.

## The release's code

Every node, keeper, relay and program was its own process, from a release build. The C and Python libraries were an optimized debug build of ab8f62f4.
Three runs went at once, on 32 cores whose load was 50 to 280. Each seed is 12108 followed by the three digits below, and none was repeated.

| Run | Seeds | Calls at ab8f62f4 | At 06f2550b | Faults at 06f2550b |
|---|---|---|---|---|
| `chaos.py`, first deck | 102, 202 | 399,441 | 453,152 | 888, with 12 recoveries |
| The same, as an ordinary user | 119, 219 | 349,075 | 494,461 | 874, with 9 recoveries |
| `chaos.py`, second deck | 105, 205 | 316,602 | 412,761 | 878 |
| `power.py`, which counts only confirmed calls | 103, 203 | 54,037 | 78,753 | 38 |
| The same, with 1,100,000 records | 104, 204 | 64,023 | 73,931 | 4, with 10 rejoins from old disks |
| *Near majority* | 106, 206 | 383,642 | 519,198 | 60, with 17 recoveries, beside 11 million writes of the benchmark |
| *Upgrade* of three cells of 0.4 | 101, 201 | 162,850 | 216,756 | Two after each of 12 nodes |
| The same, with two relays first | 116, 216 | 174,446 | 230,352 | The same |
| *Parking*, 5 voters, at times beside 60,000 writes a second | 107, 207 | 74,869 | 116,092 | 90 s of its deck |
| *Parking*, 3 voters and 2 spares | 108, 208 | 64,747 | 82,664 | 70 s |
| *Languages* | 117, 217 | 84,004 | 134,289 | 100 s of the same deck |
| *Cells* | 109, 209 | 52,345 | 52,901 | 45 s |
| *Standbys* | 110, 210 | 163,528 | 212,905 | 70 s |
| *Receipts*, 5 voters | 113, 213 | 41,784 | 45,869 | 40 orders |
| *Bank*, which counts transactions | 118, 218 | 17,063 | 21,255 | 40 s |
| *Guesses* | 112, 212 | 15,076 | 14,294 | 59 |
| *Lockouts* | 111, 211 | 3,594 | 4,513 | 46 |
| *Channel* | 114, 214 | 6,253 | 6,735 | 45 s |
| *Late founders*, 5 voters | 115, 215 | 7,860 | 7,328 | 5 recoveries |
| *Files of 0.4* | | | | 41 checks |
| A pack on a hostile host | | | | Planted modules, and a rewritten pack |

`power.py` ran unchanged, and `chaos.py` as in the tenth check. The judge caught all 19 doctored records in each run that tried them, but for 18 in *Standbys* and 16 in *Cells*, as before.
These five drivers are new, and have had no second reader.

- *Near majority* reads the nodes' roles once one coordinates over 21,000 writes a second. It then kills, pauses, cuts off, silences or cuts the power of one or two of the near three.
  Mostly it first drops the late copies, or all that the victims send to the others. Ten programs stop at the fault, so that no later write hides a lost one. They boot on the other three voters:
  at once, after those have parked, or after a recovery with or without the victims' logs.
- *Languages* crashes, clones and rolls back packed Python programs, and SQL in Rust, C and Python. On four volumes each launch is any build, of this release or of 0.4,
  so each reads what the others stored: keys, bare files, SQLite and the vault. The limiter goes only from 0.4 to 0.5, since 0.4 cannot read an account that holds its guesses.
- *Guesses* has 16 threads share the charges of accounts with 40 attempts. It looks for a free guess and a lost refill.
- *Late founders* scripts [V41](../bugs/V41-a-founder-without-the-secret-could-not-answer-a-roll-call.md).
- *Files of 0.4* recovers two cells of 0.4 with this release. It then uses their manifests, a limited key, a proof, a revocation and a tombstone, and tries to create used names from an old directory.
  An order that 0.4 signed and a rebuilt program go first. No metric and no JSON field of seven commands has gone.

## Verdicts

"Held" means only that nothing here broke it. The known issues were not run, and the promises that they break stay broken.

| Verdict | Promises |
|---|---|
| Held | P1 to P13, P15 to P23, P25 to P28, P35, P36, P38 to P41, P44, P46, P48, P49, P52, P57 to P59, P62, P63, P65 to P67, P72, P73, P78, P84, P96, P97, P100, P101 |
| Held, with a new exception | P33. A node whose disk has failed exits once a spare has its vote. Release 0.4 does the same. |
| Broken, and fixed | P25, by V41 and by the simulator's V40. P88, by T72. |
| Held in part | P68: Python only. P71: not the limits. P90: no file from before 0.4. P92: not a new cell or a recovery. P95: one honest time server. P98: small programs. |
| Only what the record touches | P24, P30, P32, P43, P45, P51, P55, P56, P60, P75, P79, P80, P82, P83, P85, P87, P89, P91, P93, P94 |
| Not checked | P14, P29, P31, P34, P37, P42, P47, P50, P53, P54, P61, P64, P69, P70, P74, P76, P77, P81, P86, P99 |

**Not run:** V40 and V42 on real processes, faults above 1,000,000 writes a second, or a run aimed at the rules for slow networks. The simulator's seeds and the README's commands were not part of this check.

## Before the last fixes

These ran at loads of 90 to 290, on ab172882 unless a branch is named.

| Run | Seed | Result |
|---|---|---|
| *Near majority*, first draft | 000 | **Failed:** two boots ended `unavailable` with no excuse, one before any fault. All links went silent at once, and one Python process carried them all. The kernel now does, and it has not recurred. |
| The same | 001 | **Spoilt:** no coordinator reached the rate, so no fault was played. |
| The same | 002, 006 | Clean, with 63 faults |
| The same, on nodes that ack with two votes of five | 003, 004 | **Missed the planted bug.** A read or a relay took each program round the coordinator, as far as we can tell. |
| With five programs that only write, each to one node | 005 | Caught it, as a lost write. Only seeds 006, 106 and 206 ran with these. |
| *Languages* | 010 | **Spoilt:** the driver gave `run` a wrong argument, so 986 launches never started. |
| The same | 011 | Clean |
| *Late founders* | 020 to 027 | **Spoilt or failed by the script.** In two the cell never opened. Three struck after the late seats were vacated, and three before the machines had the new charter. We read both from the logs and files. The cell then rightly stays closed. |
| The same | 028 | **Failed,** which is V41. |
| The same, on the fix | 029, 030 | Clean, in ten recoveries |
| A second recovery amid the benchmark's claims | | **Failed** twice, which is [T72](../bugs/T72-bare-sessions-call-a-recovery-a-broken-promise.md), and passed on the fix. One try hung in the script. In another the fixed benchmark ended with an error in a handshake, probably of a first boot. |
| *Guesses*, *Lockouts*, *Bank*, *Standbys*, `chaos.py` under heavy load | 040 to 042, 050, 051 | Clean, all but *Bank* on branches |
| *Files of 0.4*, twice | | Clean, though in the first run 0.4 refused six commands only for a flag that it lacks |

No command or flag of 0.4 has gone. Its two Rust guides without SQL build and print what they say. Of 84 of its Python and C tests that we ran, 76 pass once SQL is taken out of their set-up, and two fail as expected.
Five use SQL's old interface or a private name, and one needed a tool that was not installed.

## Models and fuzzers

The large models of cells, parking, succession, following and the choice of a log passed at 5ba3a74b, with 212 million states. Those searches and the code that they run have not changed since.
So did all 25 large scenarios of quorum writes, with 258 million. After the last change to the rounds, 24 passed again. **The largest, `swap_in_freeze`, was stopped unfinished.**
Our command also selected the tests that plant bugs, and those refuse to run in a release build.

Each of the 33 fuzzers ran for three minutes, with 42 million inputs in all. Thirteen whose code had changed ran two more minutes at ab8f62f4.
`time_answer`, `channel_quote` and `ended_log` are new, since those decoders had none. Requests over HTTPS are left to `hyper` and `serde_json`, and have none.
`from_keeper` found the one crash: a baton that named an entry past the log's end, with term 0, made Raft panic. That needs the cell's secret. 9b1a8b50 fixes it.

## Second readings

| Change | Verdict |
|---|---|
| V41: a founder answers a roll call, and gets the secret from a member that is catching up | Safe. Each can do no more than a member that was cut off with old rules. |
| V42: a resumed member gives up its campaign | Safe. It stays in its term, and so keeps its vote. |
| The limiter's guess and refill in one write | Safe. No guess is compared before its ack. Going back to 0.4 needed a line in the changelog. |
| The benchmark's judge (T72) | No lost write passes, since the claim's digest comes from a checked head. |
| A standby's read of a growing checkpoint | Safe. A checkpoint only grows, and all of it is still compared. |
| A batch of volumes that is checked once | Safe. The copy must be equal, signatures too. |
| V40, a fourth voter on slow networks, the log's pace, the pace of launches | Only progress depends on them. |
| A longer timeout for the test of unpaced stops, after one seed had failed | **Refused.** If 5% of stops were slow, it would pass 78% of builds where the old one passed 44%. The test stayed, and the election was fixed, which is V42. |

The tests of SQL, upgrades, recovery, takeovers and rounds were compared with 0.4's. For a test that kept its name we read the changed lines. For one that went we matched its name with a replacement,
and read only some of those.

| Tests | As strict? | Now |
|---|---|---|
| That 0.4's tools create no volume in a tagged mesh | No. It gave 0.4 an unknown flag, and so could not fail. | The command reaches the cell, and must exit 3. |
| Missing, short, zeroed and unreadable segments | No. Four tests had stayed with 0.4's layout. | `lost_segments.rs` has them for blocks. |
| A rebuilt program on an old cell, and an old release's names after an upgrade | They went with the old binaries. | Only *Files of 0.4* plays them. |
| Python's tests of signals | Their least counts of places fell, since the calls are native. | They stay. |
| A closure that ends its own transaction | Two no longer assert `rolled_back`. | Rust's still does. |
| A body that catches another connection's outage, and a boot that waits for a mirror | Reversed by design | The changelog says so. |
| The others, and those that the eleventh check changed | Yes, or the subject is gone. | |
