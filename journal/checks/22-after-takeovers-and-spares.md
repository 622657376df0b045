# Twenty-second check of the promises, after the changes to takeovers and spares

A model that wrote none of the product recorded 4.35 million calls through 2,593 faults, with new seeds, and judged each record against [the promises](promises.md).
Six runs were on b9961c87, and the last on d782d2c3. **No run lost an acked write, revived a key, reused a counter or had a deposed owner answer, and no standby replaced a well owner.**
Six of the seven runs exited with a failure. One was release 0.7's Z454, and the others were [the drivers' faults](#the-drivers-and-the-judge). Reading the benchmark found one bug, Z840.

## The runs

| Seed | Driver | Episodes | Seconds | Calls | Owners | Faults | Rules that failed |
|---|---|---|---|---|---|---|---|
| 8401 | Release 0.7's, unchanged | The whole deck, but it ended after three | 59 | 305,712 | 31 | 19 | `copies` |
| 8402 | The same | The whole deck, but it ended after two | 84 | 370,342 | 200 | 196 | `read`, `copies` |
| 8403 | The same | 15, with no disk wiped or rolled back | 425 | 752,017 | 600 | 860 | `read` |
| 8404 | The same, with an upgrade added | An upgrade from 0.7, and nine episodes | 344 | 579,690 | 298 | 442 | `takeover-space` |
| 8405 | [The project's](../../lab/recorded/README.md) | 16 of the whole deck | 695 | 1,192,966 | 510 | 413 | `read`, `homes`, `spare` |
| 8406 | Release 0.7's, unchanged | 12, with no disk wiped or rolled back | 337 | 787,113 | 280 | 468 | `copies` |
| 8407 | The same | Six, with no file harmed. Both outages stopped two zones' stores. | 183 | 365,124 | 164 | 195 | None |

The seconds run to the last episode's end. `KNOWN` was unset. Each run had 22 volumes, or 16 in the upgrade, with large and full ones, Python and Redis. There were seven recoveries, none from old disks.
The load was 0.4 of the driver's default, with the disks in memory, on 32 cores with a load average of up to 156.

Neither driver can upgrade, so a wrapper added that, and left the judge alone. It replaced the nodes, then the stores, then the standbys and last the owners, under load. It played faults
with half of the nodes new, with half of the stores, with all stores beside old programs, and with new standbys beside old owners. It launched owners again when `volume copies` asked for that.

## Verdicts

| Promises | Rule | Checks | Verdict |
|---|---|---|---|
| P2, P4 to P6, P8, P44, P193, P194, P214, P223, P224 | A read fits the acked writes, and one prefix of those in doubt. | 3,336,797 | **flagged** on one full volume in three runs. Held, once the judge allowed for refusals that were never heard. |
| P21, P22 | Counters rise. | 1,599,705 | held |
| P16 to P18 | A deposed launch answers nothing. | 15,109 | held |
| P15, P51, P58, P59, P127 | Nothing is served after a floor, revocation or retirement. | 1,362 | held |
| P14, P203 | No older version or group boots once a later one has. | 180 | held |
| P55, P62, P63, P128 | Orders and moves finish. | 3 | held |
| P3, P11, P13, P197 | No boot on true files is refused. | 2,192 | held |
| P20, P49, P205 | No standby replaces a well owner, also after a recovery. | 1,339 | held. Nor did any take over after two zones' stores came back. |
| P49, P225 | No launch ends without a cause. | 973 | held |
| P23, P194, P195 | Nothing is served without a majority, or acked without two zones. | 18,075 | held |
| P35, P196, P201 | No call fails beside faults that should not stop it. | 786,925 | held |
| P196, P214 | No call ends with an alarm. | 97,580 | held |
| P204 | Beside one zone's faults, no volume is missed for 8 s. | 352 | held. The longest gap was 6.2 s. |
| P107, P199, P204 | Every volume writes again. | 187 | held, within 12.3 s |
| P199, P201 | Every volume has three copies again. | 114 | held. Three flags were the driver's fault. |
| P199, P207 | After a drain, each home has a copy. | 5 | held. One flag was the driver's fault. |
| P206 | A spare copies a silent home's volumes. | 1 | **flagged**, by the driver's fault. Both living zones' spares had every volume. |
| P202, P218 | A full volume takes deletions. | 27,147 | held |
| P202, P220 | Files stay within their room, also just after a takeover. | 9,234 | held on every store of this release. **Broken** four times, by up to 32%, on stores that still ran 0.7, which is Z454. |
| P213 | Memory and descriptors are bounded. | 5,572 | held |
| P229 | No Redis outlives its launch. | 86 | held |
| P75, P226 | No disk or log has plain text, and no log has a crash. | 14 | held |

**Not judged:** every promise that this page does not name. That includes P9, P50 and P200, since no `loss` was dealt, and that spares later delete their copies. The other four drivers were not run.

## The drivers and the judge

No run was repeated, and no driver was changed. The judges caught all 760 doctored records.

- **`read`, in seeds 8402, 8403 and 8405.** A full volume refuses puts and takes deletions. A launch whose first write lacks room holds all its answers, so one that is then fenced or killed has
  saved later deletions and not earlier puts, and has told of neither. The judge takes every unanswered write as accepted. All flags were on `kv-full`, and were of such writes or followed from them.
  With unanswered puts on a full volume counted as perhaps refused, all three records hold, and the two that were doctored again still catch every lie. A second reader agreed, on two other records, and added that a key which has been read must keep that value. The project's driver now has both changes.
- **`copies`, in seeds 8401, 8402 and 8406.** Since Z401 a volume is listed after a store has lost files, until it is launched again. Release 0.7's driver never does that, so it waits 120 s and ends the run.
  Every listed volume had copies in three zones. In seed 8406 one volume was listed, after the fault `spoil` on that host.
- **`spare`, in seed 8405.** A whole zone was off. `volume copies` now counts zones, so that wait can never end.
- **`homes`, in seed 8405.** As in [the last check](21-after-the-first-fixes.md), one pass over the volumes beside a dead host outlasts the limit. That pass found every copy.

## The scripts of the table `stores`

Each of the 30 ran once, unchanged, on b9961c87, and 28 exited 0. Two exited 1:

- Z448's `no-standby-takes-over-after-a-move-to-a-once-recovered-cell.py`. That bug is open.
- Z450's `spares-never-copy-the-last-of-many-volumes.py`. The spares had made all 14,000 copies after 40 s, but the script's last step counts zones now.

## The second reading of the benchmark, the simulator and the models

**Z840: the benchmark's check of mending has become easier.** Its audit counts stores, and not zones. Spares now stand in within a second, so a volume counts as mended while a whole zone is still away, and is not audited again.
With a zone away for 15 s it said 2.6 to 3.7 s, where release 0.7 said 15.4 s. So no run with a lost zone shows that this zone gets its copies back, and its `mend_s` cannot be compared with 0.7's.

No existing workload changed, and the other changes to the benchmark make no run easier. The model of takeovers is stricter, since it allows no needless takeover and excuses no failed vote. It no longer asserts its number of cases.
The model of room follows the product's new rule for long writes, and its assertions are unchanged. The simulator's seven former known issues about takeovers keep their assertions or have tighter ones. Three of its other tests changed with their subject:

- The owner that is cut off from the homes is now idle, since a busy one goes on through the spares. A new test has the busy one, and another catches the planted bug.
- The test that a home and its spare are one zone stalls the other spares too, and catches the same planted bug.
- Z594's test tells the stores by hand that their exports are old, so it does not show that a real store finds that out.
