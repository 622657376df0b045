# First check of the promises, at 999145a

This commit comes before nearly all of the round's fixes, so the check is a baseline and must be repeated after them.

**Under load, no acked write was lost, and no rollback, fork, stale read or reused counter showed**, in about 4,540,000 recorded calls
through 4,532 faults and 69 recoveries. The record broke two promises, both by known bugs: P67 five times (A23) and P52 three times (A39).
Scripted cases break many more. Of the 134 known reproducers, 117 showed their bug, 11 passed, and 6 could not set up.
Reading the core and scripting what it suggested gave six new bugs. None of those loses data.

## What was run

Every node, relay and program was its own process, from an unchanged release build. Each seed was new, and was run once.
The machine was busy with other work throughout.

| Run | Seeds | Calls | Faults | Recoveries | Result |
|---|---|---|---|---|---|
| `chaos.py`: first deck, second deck, both | 7106101, 7106102, 7106121 | 2,296,697 | 3,503 | 23 | A23 five times, A39 three times |
| `power.py`, and again with 1,100,000 records | 7106103, 7106104 | 265,159 confirmed | 59 | 30 | Clean |
| *Languages*: `kv` in C, on the bare API, in Python, and over eight SQLite connections on four threads | 7106105 | 155,773 | 315 | 9 | Clean (note 1) |
| *Mixed*: nodes, relays, platforms and programs change at random between this build and 0.2, or 0.3 | 7106106, 7106107, 7106109 | 1,338,221 | 314 | 5 | Clean (note 2) |
| *Seats*: nine seats, with 90 random steps to add or remove a seat or have 3, 5 or 7 voters, most beside a fault | 7106108 | 283,729 | 190 | 2 | Clean |
| *Far*: 54 to 90 ms for a round trip between nodes | 7106111 | 86,627 | 109 | 0 | Clean (note 3) |
| *Long*: a majority is paused, split or without disks for 30 s | 7106112 | 117,877 | 42 | 0 | Clean |

The last five are new drivers, which use `chaos.py`'s faults and its checker. That checker caught all 19 of its planted forgeries in each of its own three runs.
"Faults" includes those of programs and their disks, and in *Seats* the orders too. A *probe* below is one scripted case.

1. The checker flagged five boots of the SQLite program as `fenced`. That test program runs a statement before it reports its boot, so a rival's claim can come first. The fault is the test's.
2. Seed 7106106 stopped at its last step, where the driver asked nodes of 0.2 for a recovery with the new tools. The manual says to use new nodes. All that it had recorded was judged.
3. The checker flagged 11 boots that timed out after 4 s. Those that were looked at raced several clones for one busy volume, and in each race seen in full another clone won.
   The checker excuses such a loser only if its message says so. They were not counted as a broken promise.

## New bugs

| | What happens | Breaks |
|---|---|---|
| F11 | Beside one cut link, the permit, `/readyz` and `failures_tolerated` let the one voter stop that the cell needs. | P43, P61, P81 |
| F12 | If only the old cell's leader cannot reach the new cell, moved volumes stay out of service. | P36, P43, P63 |
| F13 | A permit is granted for 300 ms after a voter has fallen silent. | P43, P61 |
| F14 | An agent never dials the gateway that works, once three others have restarted with no way to the cell, or five are cut off. | P36, P38 |
| F15 | While one cell's disks fail, gateways mute a host with 250 programs, and its writes to a healthy cell time out. | P35 |
| F16 | While 100 of a host's programs are in a stuck move, it can boot no other volume of the new cell. | P13, P35 |

## Verdicts

"Held" means only that nothing here broke it. "Record" means all the runs above. A bug with a capital letter is a known one whose script showed it at this commit, and the
checker chose which promises it breaks. F01 to F09 and F21 to F23 are the other testers' finds, which were not run again here.

| Promise | Verdict | Evidence |
|---|---|---|
| P1 | Held | Record. No write was acked while a majority's disks failed or hung, and none was lost in 30 recoveries after real power cuts. |
| P2 | Held | Record, with every voter replaced in turn |
| P3 | **Broken**: A1, A10, A14, F06 | Held in the record, with 17 power cuts of the host alone |
| P4 | Held | Record: one history explains every answer of `kv`, `limiter` and `vault` |
| P5 | **Broken**: A24, A26, A29, F02 to F05, F08 | Held in the record, but for SQL |
| P6 | **Broken**: A3, F09 | Held in the record. A15 has only a patch, which was not run. |
| P7 | **Broken**: A10, A14, F06 | Held in the record, with over 300 `io` answers |
| P8 | **Broken**: A2, A5, A16 | Held in the record, with over 15,000 boots |
| P9 | **Broken**: A9, A17 | In the record, over 2,500 stale or damaged disks were refused, and none booted. |
| P10 | **Broken**: A16, A17, A18 | In the record, over 450 empty disks were refused. |
| P11, P12 | Held | Record: readers pinned to a node, deposed leaders, lagging voters, a hostile relay |
| P13 | **Broken**: C23, F16 | Held in the record |
| P14 | Held | Probes |
| P15 | **Broken**: A16 | Held in the record, with over 20 retirements |
| P16 | **Broken**: A9, A17, A18 | Held in the record, with over 6,000 takeovers |
| P17, P18 | **Broken**: A9, A21, A22 | Held in the record, with over 9,000 `fenced` answers and nine pauses of 30 s |
| P19 | **Broken**: A12, F07 | Held in the record |
| P20 | **Broken**: F22 | Held in the record |
| P21 | Held | Record |
| P22 | **Broken**: A9 | Held in the record, with 70 floods of writes in doubt |
| P23 | **Broken**: A21, A26, A27 | Held in the record |
| P24 | Held | Record, with two failures of 30 s |
| P25 | Held | Record, and a probe |
| P26 | **Broken**: C1, C2, D7 | Held in the record, with four outages of 30 s |
| P27 | Held | Record, with 16 rejoins from old disks in a cell of over a million records |
| P28 | **Broken**: C4, C21 | Held in the record. Probe: with an empty disk, 500,000 records and a link of 40 Mbit/s, a node rejoined in 19 s. D13 has only patches. |
| P29 | **Broken**: A17, A18, by which a second founding serves | No impostor got in, in probes beside 4,929 writes: a twin cell with the same rules, keys and machines; a node of that twin; another mesh and its node; an altered image; an edited manifest; a machine with no seat. Tokens forged by hand were not tried. |
| P30 | Held | Probes: a clone of each voter linked, and was never admitted. Two more clones in the record. |
| P31 | Held | *Seats*, and probes. No zone had two seats, so that rule was not tried. C3 has only a patch. |
| P32 | Held | Three probes, and the record |
| P33 | Held | Record: full, failing, hung and deleted disks |
| P34 | Held | No recovery lacked a log. Probe: with 302,000 records, 30,000 writes a second and ten restarts, a node used at most 35% of its stated room. |
| P35 | **Broken**: C15, D2, D4, F15, F16 | Held in the record, and for 1,799,122 writes through ten kills |
| P36 | **Broken**: D4, D10, F12, F14 | Held in the record |
| P37 | Held | Two leaders that grew slow, and four pauses of a whole cell with no election. D14 has only patches. |
| P38 | **Broken**: F14, C24 | Held in the record, with over 200 relays killed |
| P39 | **Broken**: D2, D5, D15, D16 | Nothing forged was accepted. The record has over 56,000 replays. |
| P40 | Held | Record, with over 40 platforms killed |
| P41 | **Broken**: C1, D8, D9 | One overload of 6,019,903 writes healed, with nodes of at most 68 MiB. |
| P42 | Held | Probe: 6,000 boots at once took 2.6 s, and no running program's write failed. |
| P43 | **Broken**: C20, C23, F11, F12, F13, F21 | Held in the record |
| P44 | **Broken**: A7, A8 | Held in 69 recoveries |
| P45 | **Broken**: A5, A6, D11 | Held in the record |
| P46 | **Broken**: A4 | Held in the record |
| P47 | Not checked | Only by `attack`, whose abandoned and replaced identities served nobody. No run had several root holders. A18 shows a plan signed against a holder's record. |
| P48 | **Broken**: A4, A20, C5, D1, D11 | Held in the record |
| P49 | **Broken**: C19, D1, D2, F22 | Held in the record |
| P50 | Held | `attack`: 29 of 29, for each of the four sample programs |
| P51 | **Broken**: A19, A35 | Held in the record |
| P52 | **Broken**: A39 | Three halts in the record |
| P53 | Held | Probe: another order voids the roots' halt order. The day's expiry was not played. |
| P54 | Held | Two halts by the roots. B1 is the tool's report of a halt, and is under P79. |
| P55 | **Broken**: A36, A37, B5, B7, B8, F23 | |
| P56 | **Broken**: B6 | Repeated orders took effect once in the record. |
| P57 | **Broken**: A37, A38, D12, by which a key keeps itself from being retired or harms its successor | After a receipt it held, in three strikes. |
| P58 | Held | Probe |
| P59 | **Broken**: A16, A36, A40 | Held in the record, with 15 revocations |
| P60 | **Broken**: A20, A38, D17 | A32 could not set up. |
| P61 | **Broken**: F11, F13 | A second permit was refused. |
| P62 | **Broken**: F21, F23 | Held in the record, with over 800 volumes moved, some between cells of different levels |
| P63 | **Broken**: C16, D1, D10, F12 | Held in the record |
| P64 | **Broken**: C15 | A cell that was really full behaved, in a probe. |
| P65 | **Broken**: A21, A22, A27, A28 | Held in the record |
| P66 | **Broken**: A2, A23, A24, A25, F01, 2 and 5 | |
| P67 | **Broken**: A23 to A26, C12, F01, 2, 4, 5 and 8 | Five times in the record: a failed `COMMIT` or `ROLLBACK` that "did nothing" had ended its transaction. |
| P68 | **Broken**: A3, A26, A28, C6 | Held for 35,868 calls over eight connections |
| P69 | **Broken**: A22 | Held in a probe of eleven settings and statements |
| P70 | **Broken**: A1, A10, A12, F06 | Held for 36,509 calls. The scripts of A11 and A13 now pass. |
| P71 | **Broken**: A3, A9, A42, C8, C10, C13, F03, F09 | Held for 43,242 calls in C and 40,154 in Python |
| P72 | **Broken**: A5, A16 | Held for over 190,000 calls |
| P73 | Held | Over 300,000 calls |
| P74 | **Broken**: F01 | Probes of a value's limit and of a volume's room held. |
| P75 | Held | No planted value was in any file or log. The network was not searched. |
| P76 | Held in part | No planted value was in a node's files. The links were not examined. |
| P77 | **Broken**: A31 | The six scripts of A32 to A34 need a patched example, which was not built. |
| P78 | Held | No stray process after any run |
| P79 | **Broken**: B1, B5, C15, D2, F07 | Held for every launch in the record. The script of C14 now passes. |
| P80 | **Broken**: B3, B4 | Over 2,500 verdicts held in the record. |
| P81 | **Broken**: F11, B4 | |
| P82 | **Broken**: A4, B7, D1 | Probe: `recover` left a serving cell alone. |
| P83 | **Broken**: B10 | Held for 114 volumes. The script of B2 now passes. |
| P84 | Held | Ten lists of 302,000 records, each with a node killed in the middle, at least five of them the leader |
| P85 | Held | The last claims of 114 volumes |
| P86 | **Broken**: B5, B6, B11 | |
| P87 | **Broken**: A19 | The script of A41 now passes. |
| P88 | **Broken**: B12, E2 | `bench` and `attack` raised no false alarm. |
| P89 | **Broken**: C17, C18, D7, D8 | No panic in any log. A supervisor and an agent outlived four signals. |
| P90 | **Broken**: C21, C22 | Held in *Mixed*, with five recoveries in the middle of an upgrade. Release 0.1 was met only by the known scripts. |

## Not run

The known bugs' patches, the simulator, runs as an ordinary user, and lost packets, since this kernel has no `netem`.
