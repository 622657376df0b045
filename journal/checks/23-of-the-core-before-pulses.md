# A recorded check of the core

A model that wrote none of the product ran the project's five drivers, unchanged and with new seeds, on commit 72ec83d2.
**No recorded run lost an acked write, revived a key, reused a counter or had a deposed owner answer, and no volume that had lost writes served again.**
Three of the nine runs exited with a failure. One matches the known Z813, and two were the drivers' faults. No run was repeated.
Scripts that were written from reading the code found six new bugs, Z910 to Z915, which no driver's deck plays.

## The runs

| Seed | Driver and deck | Calls | Faults | Recoveries | Outcome |
|---|---|---|---|---|---|
| 91001 | Copies: losses, floors, revocations and moves, for 450 s | 146,656 | 71 | 11, of which 3 from old disks | Three rules broke, as Z813 describes. |
| 91002 | Copies: the whole deck, for 828 s, with Python and Redis | 892,393 | 735 | 4, of which 1 from old disks | One flag, the driver's fault. |
| 91003 | Copies: outages, full disks, spares, floors, revocations and drains, for 465 s, with Python and Redis | 281,316 | 214 | 5 | Every rule held. |
| 91004 | Copies: losses and moves, for 397 s | 97,654 | 43 | 11, of which 9 from old disks | Every rule held. |
| 91011 | One cell, with silent cuts, power cuts and parking, for 110 s | 309,754 | 1,230 | Not counted | Every rule held. |
| 91012 | The same, with delay, stalled keepers and full disks, for 110 s | 219,386 | 795 | Not counted | Every rule held. |
| 91013 | Three cells and a hostile relay, for 110 s | 871,436 | 1,064 | 10 | 171 flags on one volume, the driver's fault. |
| 91014 | The same with its second deck, for 110 s | 382,578 | 882 | 0 | Every rule held. |
| 91015 | Power cuts in the middle of syncs, for 45 s | 83,854 confirmed | 23 | Not counted | Every rule held. |

The runs with copies had 0.3 of the default load and size, on real disks. The machine was shared, with a load average of 40 to 125.
The judges caught 337 of 338 doctored records. The one that was missed was a needless takeover, in seed 91001.

## The verdict for each promise

"Held" means that the rules below, which test a part of that promise, found nothing against it.

**Broken:**

- P9: Z910, Z911, Z912 and Z915. It held in the records.
- P13: The known Z813, in seed 91001: true copies were refused.
- P17: Z913. It held in the records.
- P18: Z913. It held in the records.
- P22: Z913. It held in the records.
- P49: Z914, and the known Z813 in seed 91001.
- P50: Z911 and Z913. It held in the records.
- P200: Z910, Z912, Z913 and Z915. It held in the records.
- P203: Z912. It held in the records.
- P207: Z914. It held in the records.

**Held:** P2 to P6, P8, P10 to P12, P14 to P16, P19 to P21, P23 to P28, P31, P33, P35, P36, P38, P40, P43, P44, P46, P51, P55, P57 to P59, P62, P63, P72, P73, P75, P79 to P81, P83, P84, P88, P100, P107, P127, P128, P193 to P197, P199, P201, P202, P204 to P206, P208, P213, P214, P218, P220, P223 to P226, P229.
That spares later delete their copies, in P206, was not judged. P57 and P208 were judged only by one scripted run each, which is described below. The rules that seed 91001 broke also name P3, P11, P197 and P225, but those refusals followed a recovery that had lost records, and were not against these four.

**Not judged:** P1, P7, P29, P30, P32, P34, P37, P39, P41, P42, P45, P47, P48, P52 to P54, P56, P60, P61, P64 to P71, P74, P76 to P78, P82, P85 to P87, P89 to P99, P101 to P106, P108 to P126, P129 to P192, P198, P209 to P212, P215 to P217, P219, P221, P222, P227, P228, P230 to P275.
The last three runs' checker also looks at SQL transactions, orders and moves, and found nothing, but it gives no counts by promise.

## The rules of the four runs with copies

| Promises | Rule | Checks | Verdict |
|---|---|---|---|
| P2 P4-P6 P8 P44 P193 P194 P214 P223 P224 | A read fits the acked writes, and one prefix of those in doubt. | 986,530 | Held. |
| P21 P22 | Counters rise. | 520,899 | Held. |
| P16-P18 P223 | A deposed launch answers nothing. | 4,401 | Held. |
| P3 P11 P13 P197 | No boot on true files is refused. | 1,116 | **Broken** in seed 91001, as Z813 describes. |
| P196 P214 | No call ends with an alarm, or with a damaged database. | 30,709 | Held. |
| P20 P205 | No standby replaces a well owner. | 514 | Held. |
| P195 P205 | Nor when two zones' stores come back. | 0 | Not judged. |
| P49 P205 | Nor after a recovery, if that owner was launched without --standby. | 0 | Not judged. |
| P15 P51 P58 P59 P127 | Nothing is served after a floor, revocation or retirement. | 4,190 | Held. |
| P14 P203 | No older version or group boots once a later one has. | 240 | Held. |
| P55 P128 | A floor or revocation reaches every cell. | 14 | Held. |
| P62 P63 | A move ends once its cause is fixed. | 28 | Held. |
| P9 P50 P200 | A volume whose writes a recovery lost never serves again. | 319 | Held. |
| P9 P50 | Nor if only its last ack was lost. | 778 | Held. |
| P200 | Nor if a zone lagged, and the loss took in a drain. | 182 | Held. |
| P200 | Nor if a zone lagged, and a drain followed the loss. | 70 | Held. |
| P200 | Nor if the volume was then moved to another cell. | 262 | Held. |
| P49 | A volume that lost nothing in such a recovery serves again. | 56 | **Broken** for 5 volumes in seed 91001, as Z813 describes. |
| P49 P225 | No launch ends without a cause. | 528 | **Broken** in seed 91001, as Z813 describes. |
| P35 P196 P201 | No call fails beside faults that should not stop it. | 163,942 | Held. |
| P204 | Beside one zone's faults, no volume goes unserved for 8 s. | 75 | Held. |
| P204 | Nor beside a host that gets TCP's acks and no data. | 11 | Held. |
| P23 P194 P195 | Nothing is served without a majority, or acked without two zones. | 4,338 | Held. |
| P202 P218 | A full volume takes deletions. | 6,197 | Held. |
| P199 P204 P107 | After the faults every volume writes again within 120 s. | 162 | Held. |
| P199 P201 | And has three copies again. | 134 | Held. |
| P199 P207 | After a drain, each home of a volume has a copy. | 17 | Held. One flag in seed 91002 was the driver's fault. |
| P206 | A spare copies a silent home's volumes, and later deletes them. | 3 | Held. |
| P202 P220 | Files stay within their room. | 1,328 | Held. |
| P202 | And so they do just after a takeover or a recovery. | 2,478 | Held. |
| P213 | Memory and descriptors stay bounded. | 3,268 | Held. |
|  | No store, node, relay or program crashes or panics. | 4 | Held. |
| P229 | No mounted program outlives its launch. | 45 | Held. |
| P75 P226 | No disk or log has plain text. | 4 | Held. |

## The rules of seeds 91011 and 91012

| Promises | Rule | Checks | Verdict |
|---|---|---|---|
| P2 P4 P5 P6 P8 P9 P12 P19 P44 P100 | state | 88,564 | Held. |
| P21 P22 | counter | 174,309 | Held. |
| P16 P17 P18 | fence | 2,774 | Held. |
| P11 P20 | needless fence | 1,413 | Held. |
| P9 P10 P15 | bad disk | 311 | Held. |
| P3 P11 P13 P19 | true disk | 2,101 | Held. |
| P23 P25 P27 P46 | no majority | 143 | Held. |
| P1 P24 | no disks | 0 | Not judged. |
| P49 | old instance | 38,846 | Held. |
| P33 P35 P36 P38 P40 P43 P81 | available | 270,686 | Held. |
| P24 P25 P26 P27 P28 P31 | healed | 62 | Held. |
| P72 | limiter | 49,649 | Held. |
| P73 | vault | 51,903 | Held. |
| P79 | exit code | 728 | Held. |
| P80 | status | 445 | Held. |
| P83 | inspect | 590 | Held. |
| P84 | list | 52 | Held. |
| P88 P100 | bench | 3 | Held. |

## The three failures

- **Seed 91001.** One zone's stores and one store of another zone were stopped, while owners only read. The recovery from old disks then left five such volumes refused with `mesh_behind`, and their units' launches make up the other flags.
  That is the trigger and the outcome of Z813, though the logs were not opened to see the empty records. In the twelve other losses at most one zone lagged, and every volume that had lost nothing served again.
- **Seed 91002.** After the drain of a dead host, one pass over the volumes took 60.6 s against a limit of 60, and found every copy. Checks 21 and 22 describe this fault of the driver.
- **Seed 91013.** The driver moved a running volume's files away just as a checkpoint began, the owner healed, and a copy of the healed directory booted with every acked write. The driver then renamed the old files back,
  and from then on the directory was `stale`, 170 times, and the volume never served again. It held only files from before the healing. So the healing had used the names of that checkpoint and its log, and the driver had written over the only true files.
  The loss was detected, which is all that is promised. But the driver takes it that a healing uses new names, as the manual's "new files" suggests, so it can fail like this again.

## Scripted runs that held

- Ten volumes were seeded before, between and during moves, after a recovery, during a drain, from a stale copy and with segments. Each came to boot with its latest write, and its old manifest was refused.
- A signer floor was pending through the recovery of two cells. Six owners of the old key, busy, paused or moved, served nothing more. Three of the new key carried on, and every volume kept its data.
