# Twentieth check of the promises, with moves, losses and orders

A model that wrote none of the product ran [the recorded checks](../../lab/recorded/README.md) on release 0.7, which is 3678cbf5, and judged each record against [the promises](promises.md).
`copies.py` gained moves between cells, recoveries from old disks, floors, revocations, repeated drains and slow links.
**Outside recoveries from old disks, no run lost an acked write, revived a key, reused a counter or had a deposed or shut-out owner answer.** After such recoveries, some volumes served an old state. One route to that is new.

## The new bug: Z500

If a recovery loses a drain, the volume's old manifest boots on the old state, though stores in two zones hold proof of the loss. That breaks P200.

Two homes are down, and one is drained. The new host and the third home take the writes. After the recovery the two homes return, and one launches the manifest that it had.
The boot waits for every store of two zones, but takes those from its own manifest, which lacks the new host. It booted in 3 of 3 runs, with the third home up or down. With a spare in place of the drain, it was refused with `mesh_behind`.

## The runs

| Seed | Episodes | Volumes | Seconds | Calls | Owners | Faults |
|---|---|---|---|---|---|---|
| 7 | The new ones but drains, with Python | 27 | 451 | 142,475 | 124 | 176 |
| 21 | Losses and moves | 90 | 408 | 91,367 | 176 | 145 |
| 22 | Floors, revocations, drains and moves | 6 | 436 | 68,607 | 102 | 122 |
| 23 | All 20, with large and full volumes, Python and Redis | 32 | 799 | 1,102,444 | 731 | 921 |
| 24 | Drains in a row | 12 | 345 | 107,110 | 146 | 56 |
| 25 | Slow links | 5 | 251 | 68,862 | 123 | 256 |
| 26 | The new ones, with those volumes and timeouts of 2 and 10 s | 47 | 571 | 759,276 | 266 | 135 |

They had 46 recoveries, of which 20 were from old disks, and 69 moves, 11 floors, 9 revocations, 51 slow links and over 26 drains. The load was at most half of the driver's default, on a crowded machine with its disks in memory.
The driver grew between runs, so a seed does not replay its run. The figures come from judging every record again with the final judge.

## Verdicts

| Promises | Rule | Checks | Verdict |
|---|---|---|---|
| P2, P4 to P6, P8, P44, P62, P193, P194, P207, P214, P223, P224 | A read fits the acked writes, and one prefix of those in doubt. | 1,609,062 | held |
| P21, P22 | Counters rise. A volume that lost writes is left out from then on. | 866,952 | held |
| P16 to P18 | A deposed launch answers nothing. | 7,571 | held |
| P15, P51, P58, P59, P127 | Nothing is served after a floor, revocation or retirement, even by an owner that slept through a recovery. | 4,120 | held |
| P14, P203 | No older version or group boots once a later one has, unless a recovery lost that. | 558 | held |
| P55, P63, P128 | Orders and moves finish. | 89 | held |
| P3, P11, P13, P197 | No boot on true files is refused. | 1,474 | held |
| P20, P205 | No standby replaces a well owner. A storm excuses any takeover. | 931 | held |
| P49, P225 | No launch ends without a cause. | 567 | held |
| P49 | A volume that lost nothing in a recovery from old disks serves again. | 76 | held |
| P9, P50, P200 | A volume that lost writes never serves, also after a move. | 718 | held |
| | Nor if only its last ack was lost. | 724 | **broken** 44 times, as is known |
| | Nor if a zone lagged, and the loss took in a drain. | 177 | **broken** 13 times: Z500, and once the next row's route |
| | Nor if a zone lagged, and a drain followed. | 226 | **broken** 11 times. The new host answers for its zone, which is [a limit](../../docs/understand/limits.md). |
| P35, P43, P196, P201 | No call fails beside one zone's faults or slow links, or in a calm move. | 279,484 | held |
| P196, P214 | No call ends with an alarm. | 59,812 | held |
| P23, P194, P195 | Nothing is served without a majority, or acked without two zones. | 2,123 | held |
| P204 | Beside one zone's faults, no volume is missed for 8 s. | 132 | **broken** 3 times, see below |
| P107, P199, P201 | Every volume writes again, and has three copies. | 494 | held |
| P199, P207 | After a drain, each home has a copy. | 13 | **broken** 5 times, as is known of a spare after four drains |
| P206 | A spare copies a silent home's volumes. | 2 | held |
| P202, P218 | A full volume takes deletions. | 13,691 | held |
| P202, P220 | Files stay within their room. | 5,713 | **broken** 35 times just after a takeover, as is known. Otherwise held. |
| P213 | Memory and descriptors are bounded. | 5,058 | held |
| P229 | No Redis outlives its launch. | 47 | held |
| P75, P226 | No disk or log has plain text, and no log has a crash. | 14 | held |

The three gaps, of 9 to 18 s, came in one episode of seed 23. One zone's hosts lost 15% of their packets, and owners there kept their places while their writes crawled.
A lightly loaded owner that lost 15% or 30% was never missed for more than 1.2 s, in three runs. So the cause was not established.

The other four drivers each held every rule. They add `limiter` and `vault`, so P72 and P73 held, and so did the promises in `judge.py`'s table: P1, P10, P12, P19, P24 to P28, P31, P33, P36, P38, P40, P46, P79 to P81, P83, P84, P88 and P100.

| Driver | Seed | Seconds | Answered calls |
|---|---|---|---|
| `chaos.py`, with each deck but no overload | 11 and 15 | 70 each | 465,970 |
| `record.py` | 12 | 70 | 257,827 |
| `nodes.py` | 13 | 70 | 151,586 |
| `power.py` | 14 | 45 | 69,202 |

Those runs are too short to play their whole decks.

**Not judged:** every promise that this page does not name. There were no signer or node floors, revoked nodes, upgrades, drains of cells, lying stores or programs in C.
Links had little bandwidth but no added delay, and P204 was not judged beside them. Whether a write that was in flight at a revocation lands later was judged only for writes sent after the receipt.

## The judge

It caught all 490 doctored copies of these records, of 17 kinds. Four kinds are new: an answer from a revoked host, a boot below a floor, a boot of an old group, and a lost volume that serves.

Two of its new rules were wrong at first, and were corrected after a run had failed them. No second model has read those changes.

- Seed 7: it flagged `mesh_behind` for a volume that had lost only a claim. That refusal is right.
- Seed 24: it flagged an old group's standby that won the claim after a later group's standby had fenced the owner. That fence is right, though the later group then took over only after 3 s.

Counting copies hid the home without one, since its spare stands in after a while. So the driver now asks for each home.
Four shorter runs, with seeds 2, 3, 5 and 6, tried the new episodes out. They broke only the rule for a last ack, and are not counted.
