# Twenty-first check of the promises, after the first fixes

A model that wrote none of the product ran [`copies.py`](../../lab/recorded/README.md) with new seeds, and judged each record against [the promises](promises.md).
Four runs were on e454ae37, and the last on f86999d4. **No run lost an acked write, revived a key, reused a counter or had a deposed owner answer, and no volume that had lost writes served again.**
The three rules on lost writes that [the last check](20-with-moves-losses-and-orders.md) saw broken all held. Every run exited with a failure, for the reasons below.

## The new bug: Z595

`stores plan` exits 0, with only a warning, when it plans nothing because stores did not answer. The rest of the drain's runbook then passes, and the host is still a home.
In seed 593 one drain planned no group, and the new manifests still named the drained host. The driver keeps no output of that command, so the cause was shown apart: in 2 of 2 runs with two zones' stores away, and not on release 0.7.

## The runs

| Seed | Episodes | Volumes | Seconds | Calls | Owners | Faults |
|---|---|---|---|---|---|---|
| 591 | The whole deck, but it ended after `move`, `last` and `storm` | 16 | 196 | 306,252 | 84 | 103 |
| 592 | Losses with a lagging zone, and moves | 70 | 422 | 107,724 | 160 | 186 |
| 593 | Drains in a row. The driver failed in the twelfth, after Z595. | 12 | 775 | 296,859 | 224 | 146 |
| 594 | Nine of the whole deck, with the corrected driver | 24 | 431 | 570,326 | 328 | 396 |
| 595 | Drains in a row, with the corrected driver | 12 | 273 | 107,547 | 135 | 100 |

They had 13 recoveries, of which 9 were from old disks. The load was 0.4 of the driver's default, on a crowded machine with its disks in memory. Seeds 591 and 594 had large and full volumes, Python and Redis.

## Verdicts

| Promises | Rule | Checks | Verdict |
|---|---|---|---|
| P2, P4 to P6, P8, P44, P193, P194, P214, P223, P224 | A read fits the acked writes, and one prefix of those in doubt. | 953,460 | held |
| P21, P22 | Counters rise. | 547,697 | held |
| P16 to P18 | A deposed launch answers nothing. | 4,141 | held |
| P15, P51, P59, P127 | Nothing is served after a floor or retirement. | 103 | held |
| P14, P203 | No older version or group boots once a later one has. | 504 | Flagged in seed 593, where the driver took Z595's unchanged group for a later one. Otherwise held. |
| P55, P62, P63, P128 | Orders and moves finish. | 53 | held |
| P3, P11, P13, P197 | No boot on true files is refused. | 1,038 | held |
| P20, P205 | No standby replaces a well owner. | 536 | held |
| P49, P225 | No launch ends without a cause. | 444 | held |
| P49 | A volume that lost nothing in a recovery from old disks serves again. | 42 | held |
| P9, P50, P200 | A volume that lost writes never serves, also after a move. | 330 | held |
| | Nor if only its last ack was lost. | 330 | held, once the judge was corrected. A script breaks it: Z591. |
| | Nor if a zone lagged, and the loss took in a drain. | 120 | held. The driver gives each export even to hosts that are off, and without that a script breaks it: Z594. |
| | Nor if a zone lagged, and a drain followed. | 52 | held in these runs, but it is still [a limit](../../docs/understand/limits.md). |
| P35, P196, P201 | No call fails beside one zone's faults or slow links, or in a calm move. | 71,913 | held |
| P196, P214 | No call ends with an alarm. | 20,527 | held |
| P204 | Beside one zone's faults, no volume is missed for 8 s. | 25 | **broken** once, for 15 s. As in the last check, the owner's host lost 15% of its packets, and the owner kept its place. |
| P107, P199, P201 | Every volume writes again, and has three copies. | 202 | held. Three flags were the driver's fault. |
| P199, P207 | After a drain, each home has a copy. | 24 | **broken** once, by Z595. Six more flags were the driver's fault. |
| P202, P218 | A full volume takes deletions. | 6,631 | held |
| P202, P220 | Files stay within their room. | 2,403 | **broken** 16 times just after a takeover, which is the open Z454. Otherwise held. |
| P213 | Memory and descriptors are bounded. | 1,836 | held |
| P229 | No Redis outlives its launch. | 15 | held |
| P75, P226 | No disk or log has plain text, and no log has a crash. | 9 | held |

No store in the three runs without a loss kept a log as proof of one.

**Not judged:** every promise that this page does not name. That includes P23 and P195, since no outage was played, P206 and P58. The other four drivers were not run.

## The driver and the judge

Two corrections were made after runs had failed them, and a second model has read both and found them right. A write that is no longer called lost comes under the stricter rule for reads. Seeds 592 and 594 were judged again with the first.

- Seed 592: the judge called a write lost that was sent as the nodes went down, and that the successor acked after the owner had carried on. A lost write must now have had its answer before the disks were put back.
  Those two volumes' later reads are then judged too, and fit.
- Seeds 591 and 593: since Z401, a volume is listed after a lost disk until it is launched again. The driver never did that, and waited 120 s. It now restarts those owners, as the runbook says.

One fault remains. After the drain of a dead host, each `volume copies` takes its whole 5 s, so one pass over twelve volumes outlasts the 60 s allowed. That pass found every copy in all six cases.

The judge caught 432 of 434 doctored records. It missed a needless takeover and a failed call in seed 593, whose record ends in the middle of a fault.

## The second reading of the last check's two corrections

Both are right, and each excuses more than it needs to.

- **`mesh_behind` after a lost claim.** A log that starts past a claim proves that claim, so the refusal is right. But `may_have_lost` also excuses every large volume, and a claim in the second before the loss,
  from then until the run's end. In seed 594 that hid 140 of 251 takeovers from the judge. With both excuses taken out, seeds 592 to 594 get no new flag.
- **An old group's standby after a later group's fence.** That fence is documented, and any standby may then win. But the excuse holds even if the later launch ended long before the takeover.
  With that launch required within the last 12 s, the same seeds get no new flag.
