# Fifteenth check of the promises, with an upgrade from 0.5 and slow disks

This check tried what checks 13 and 14 had left: mixed releases, `rollout`, slow disks, a storm of boots, and parking beside full disks, floors and clones. It ran on 0984f010.
**It found five bugs, and none loses an acked write or serves an old state.** One keeps a seat empty, one loses a safeguard of recoveries, and three are wrong answers.
The 22 recorded runs had 1,656,662 calls and 13,432 launches. Their only violation was one boot, which is X394.

## The bugs

| Bug | What happens | Breaks | Runs that showed it | Controls that passed |
|---|---|---|---|---|
| X390 | A restarted node whose flushes take 0.8 s is evicted after 10 s, again and again, and never votes. So it is if every disk takes 0.7 s, though no call fails. | P28 | 5 of 5 | 5 of 5, at 0.3 to 0.6 s |
| X393 | On a full disk, neither SIGINT nor an orderly shutdown seals the log. The signers must then vouch for the disks. | P113 | 3 of 3 | 1 of 1 |
| X391 | Beside a voter whose syncs take 0.7 s, `status` often says `healthy`, and a sound voter gets a permit. The manual puts that limit at 250 ms. | P61, P187 | 2 of 2 | 1 of 1 |
| X392 | After all nodes are upgraded at once, `status` shows the resumed ones' old version, and the node floor is refused because they "could never rejoin". | P130, P187 | 3 of 3 | 1 of 1 |
| X394 | A build of 0.5 that boots in the directory of a busy owner of 0.6 fails with `io`, about once in 100 races. The next launch works. | P13, P14, P79 | 3 of 3 | 4 of 4, with one release |

The design pages state the causes of X390 and X392, but neither the promises nor the known issues do. X394's cause is known only from reading.

## The runs under random faults

Every node, keeper, relay and program was its own process, from a development build or from release 0.5. A run lasted up to about two minutes, on 32 cores whose load was 66 to 139.
The benchmark beside it made at most 1,500 writes a second. A slow disk was an ext4 on a loop device, whose flushes a FUSE file held back.

| Deck | Seeds | Faults |
|---|---|---|
| *Upgrade by hand*, new | 15302, 15303, 15306, 15307 | Three cells of 0.5 with 12 seats, upgraded one node at a time beside keepers of 0.5. Some nodes go back. Parking, kills and moves between the steps, or a recovery halfway on either release. |
| *Upgrade by `rollout`*, new | 15301, 15305, 15308, 15309 | The same mesh, with no fault, with moves and 14 kills of `rollout`, or with whole cells that park meanwhile |
| *Upgrade at once*, new | 15304 | 24 times a whole cell parks, and resumes on another mix of the releases. |
| *Halfway*, new | 15501, 15503 | Silent cuts, power cuts and parking in a cell with nodes of both releases |
| *Slow disks*, new | 15401 to 15405 | Four decks of check 14, with flushes of up to 150 ms that keep changing |
| Check 14's, for one cell | 115002, 115005, 15001, 15101, 15201 | Kills, cuts, power cuts, stalled keepers, full and hung disks, halts and recoveries |
| `chaos.py` | 15601 | Three cells, moves, revocations, recoveries and a hostile relay |

In the upgrades, programs of both releases took volumes from each other. Run 15306 stopped after its upgrade, at a move that the driver's own floor forbade, with no violation until then.
`chaos.py`'s checker judged all 22 records, and the judge the 21 that are counted below. The judge caught all 380 doctored records, and the other checker all 19.
Both come from earlier checks. The new decks and scripts have had no second reader.

| Promises that held in these runs | Rule | Times checked |
|---|---|---|
| P2, P4 to P6, P8, P9, P12, P19, P44, P100 | A read fits one history of the acked writes. | 270,372 |
| P21, P22 | Counters rise, and none is used twice. | 492,500 |
| P16 to P18 | An instance that was replaced is refused. | 10,187 |
| P11, P20 | Nobody is fenced without a rival. | 4,501 |
| P9, P10, P15 | A bad disk is refused. | 871 |
| P3 | The true disk is not refused, but once for X394. | 8,356 |
| P23, P25, P27, P46 | Nothing is served without a majority. | 506 |
| P49 | No instance is served after a recovery. | 358 |
| P33, P35, P36, P38, P40, P43, P81, P90, P142 | No call fails for a minority's fault, an upgrade or a move. | 740,491 |
| P24 to P27, P31 | The cell heals, with as many voters as before. | 228 |
| P72, P73 | No guess is free, and no deleted key signs. | 264,952 |
| P80, P83, P84, P88 | `status`, `inspect`, `list` and `bench` tell the truth. | 4,447 |

## The scripted runs

In most, two programs wrote throughout, and each later boot had to find the last ack or a write in doubt.

| Promise | Method | Verdict |
|---|---|---|
| P42 | 15,000 of 17,000 programs reboot within 60 s, beside a killed leader and two paused nodes. Then all at one instant, while every node parks. | Held: no boot or write failed. The programs and the checks were those of `bench`. |
| P77 | `nobody` opens the `/proc` files of two programs, a node, a keeper and a platform, and the key file, and tries `ptrace`. | Held, under a platform that runs as root. Of core dumps only the limit was read, and Landlock was not tried. |
| P99 | Seven recorded moves are sent again to every node, after later moves, a retirement and a recovery. A drain meets an unregistered volume. | Held, in 252 replays, and the drain was refused. No cell signed a forged record, which needs a patched node. |
| P142 | Four whole rollouts. A hook that fails or does nothing, nodes that restart during the soak, and a dry run beside a cell that is down. | Held |
| P190, P191, for 0.5 | Nodes go back, 9 times. A cell loses power halfway, and is recovered on 0.5, or on 0.6. | Held. No level rose early. |
| P107, P109, P111, P114 | 44 restarts of a whole cell, with up to 24 MiB or a few inodes left on some or all disks | Held |
| P107, P111 | 202 bursts of SIGTERM on slow disks, with 19 second launches. Half had keepers of 0.5. Six resumes with flushes of 0.3 or 1 s. | Held. At 1 s calls time out, as is known. |
| P110, P127 | A node floor races with parking, and a launch below it then asks for a baton. Twice, such a seat is signed again and is needed. | Held, 14 times. The old launch got no baton after any of the four receipts. |
| P108 | Each parked seat gets a clone on a copy of its disk, with a keeper of its own or with the true one. Also check 14's two keepers. | Held, 8 and 12 times |
| P34 | 50 resumes in a row are cut short, on slow disks. | Held: at most 32 MiB |
| P37 | Every disk is slow, and then the leader is paused or killed. Also check 14's 20 faults. | Held. But a leader whose own flushes took 0.4 s still led after 20 s. No call waited over 0.1 s for it. |
| P48, P54, P113 | Recoveries, halts, SIGINT and shutdowns with flushes of 0.5 to 2 s | Held |
| P97, P164 | Standbys of either release follow owners of either, which die, stop or hang. | Held, 299 times |
| P12, P31, P55 to P57, P60, P69, P75, P78, P105, P112, P120, P122 to P126, P132, P178 | Check 14's scripts, most of them shorter | Held |
| P106, P112, P114, P126, P186 | The scripts of X230 to X235 | All six now pass. |

Four checks raised false alarms, and were clean once mended. Two were check 14's first drafts. One looked for `halted` where a plan says `memory`, and one expected a drain to pass over an unregistered volume.

## Verdicts

"Held" means only that nothing here broke it. The known bugs were not run, and the promises that they break stay broken.

| Verdict | Promises |
|---|---|
| **Broken** | P28 by X390. P113 by X393. P61 by X391. P130 by X392. P187 by both of those. P13, P14 and P79 by X394. P107's "programs only wait" by T71, which is known. |
| Held | The others in the two tables above, within the limits given there. Under `chaos.py` and the upgrades, also P1, P39, P59 and P62. |
| Held only in part | P58: a node floor kept out every new launch, but a voter that already ran below it went on voting and leading, in a cell with no spare. The order and `status` warn of that. |
| Only what the runs touch | P7, P30, P32, P45, P47, P51, P52, P63, P65 to P67, P82, P85, P89, P104, P115 to P117, P121, P128, P134, P135, P141, P143 |
| Not tried | P29, P41, P50, P53, P64, P68, P70, P71, P74, P76, P86, P87, P91 to P96, P98, P101 to P103, P118, P119, and every other promise that this page does not name |

**Not run:** release 0.4, systemd, a cell that lies, moves on slow disks, or faults above 1,500 writes a second.
The keeper, the resumer, the supervisors, the reconciler, `rollout` and the import of moves were read again. That led only to the bugs above.
