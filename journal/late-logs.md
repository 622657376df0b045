# Logs that turn up after a plan

## The problem

A recovery takes hours, and meanwhile people go on looking for machines and disks. Release 0.5 kept a saved plan unless one of a few listed things had changed, and went on from any successor that a holder
had confirmed or that a waiver had opened. Testers lost an acked deletion in six ways through that: [W47](bugs/W47-a-draft-outlived-a-returned-seat.md), [W48](bugs/W48-a-draft-outlived-a-mounted-disk.md),
[X40](bugs/X40-a-waiver-went-on-from-a-lossy-successor.md), [X45](bugs/X45-a-recovery-node-missed-its-keeper.md), [X46](bugs/X46-one-confirmation-chose-a-lossy-successor.md) and [X47](bugs/X47-a-draft-outlived-its-seats.md).
Each time the write was in a log on offer.

Two things pull the other way. A host can show another old copy at each run, and must not void the signatures for ever. And a successor that may have been confirmed must get no rival.

## What was chosen

Each step compares the logs on offer with those that the plan has read, by member and by the number of the last write.

| The plan | A log that it has not read |
|---|---|
| Is unsent | Makes `recover` draft again. |
| Is unsent, and has read a log of that seat, which the operator names | Counts only as a sign of loss: it saw more committed, or the intact logs are no majority beside it. |
| Has been sent | Counts only as a sign of loss, and stops the command. Nothing is drafted. |

A host has no such sign while a majority of the plan's logs is whole, so naming its seat ends its influence.

## Other options

| Option | Why not |
|---|---|
| Draft afresh at each run, and compare the identities | Each offer has a new key, so they never match. |
| Keep `--accept-damage` in the proposal, and draft again with it | The operator agreed to the damage known then. New damage should be shown. |
| Have `recover apply` refuse any unread log | It was built. It stopped a recovery whose absent seat came up with nothing new, so now the log must add something. |
| Refuse for good once a confirmed successor is shown to lack writes | Its holders can sign nothing else, so every volume would be lost instead of some writes. It takes `--accept-damage`. |
| Never go on from a half-confirmed successor until a holder refuses | It costs a round of signatures in the common case, where the plan had every sound log. |

## A successor that was not activated

The next plan drops either such a successor or the old logs. The first design chose by itself. It weighed the successor by its charter, which has
only hashes of tips, so an older log looked like a newer one (X141). It then made the successor current just to read its logs, went back if they showed no activation, and kept
a verdict with five states on file between those runs. Three rounds of testers found X91, X140 to X142, X200, X202 and X203 in it. Each time, a verdict
from one set of offers was acted on beside another, or silence was taken for agreement.

That is deleted. The directory keeps facts and no verdict: each plan that was sent, with its nodes' signed reports, and each objection. Facts only add up, so a merge takes their union.
The sign of loss that stops a sent plan then serves in both directions.

- The cell goes on from a successor only once each seat has been heard or named, and none has shown a sign of loss.
- A plan from the old logs stands only if the logs that a sent plan has read are no sign of loss in it.
- Otherwise the operator chooses, and names the successor. The current charter never goes back.

`crates/succession/tests/unfinished_model` runs every course of three seats through the real functions. Each seat shows its true log, an old copy, a cut one or none, or is
silent or named, anew in every run. Without the objections, the wait or the sent plans, it finds a loss.

| Option | Why not |
|---|---|
| Let `--accept-damage` choose the successor | The plan from the true logs often needs that flag too, so habit would choose the loss. It does so only where a quorum has left no choice. |
| Only stop under a waiver, with no `--abandon` | A successor must be safe to abandon until its confirmation. |
| Infer that it never served from old logs that are left | Seats that were left out keep theirs (X140). Deleted ones are used only to refuse `--abandon`. |
| Wait for the seats even if the plan read every disk and found no damage | It costs a start of every recovery node in the common case. It would help only if all disks were equally old, which is an exception to the promises. |

It costs one more start of the recovery nodes if the plan had a gap, or was sent from another directory that has not been merged. Such a directory has only the charter,
so there an older log can still be called a doubt. No objection is kept for that. Under a waiver, a wrong `--abandon` loses what the successor acked, and the signers are told so.

Its first tester found three paths that did not apply the rule (X280 to X282). The model had missed them, since it calls the rules and not the command.
Every survey now files its objections, and `--accept-damage` drops no successor whose logs are there.
