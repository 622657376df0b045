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

A successor that was never activated is weighed by its charter alone, since its proposal may be gone. It is *outdone* if the old logs on offer make a plan with a later log, or with tips that it lacked. Tips are only hashes, so an older log's look new too. The successor is
therefore cleared if the logs that it was planned from are on offer, unchanged and an intact majority, and no other saw more committed. The finding is kept on file.

Old logs do not show that a successor never served: a seat that was left out deletes nothing. So a waiver gives one up only after reading a sound majority of its own logs, none of them activated.
The holders' records still decide what may be signed, so this choice can cost a round, but cannot fork the cell. Under a waiver the signers vouch for that, as before.

## Other options

| Option | Why not |
|---|---|
| Draft afresh at each run, and compare the identities | Each offer has a new key, so they never match. |
| Keep `--accept-damage` in the proposal, and draft again with it | The operator agreed to the damage known then. New damage should be shown. |
| Have `recover apply` refuse any unread log | It was built. It stopped a recovery whose absent seat came up with nothing new, so now the log must add something. |
| Refuse for good once a confirmed successor is shown to lack writes | Its holders can sign nothing else, so every volume would be lost instead of some writes. It takes `--accept-damage`. |
| Never go on from a half-confirmed successor until a holder refuses | It costs a round of signatures in the common case, where the plan had every sound log. |

## A way back that fails

The old logs may have gone by the time that a waiver returns to them. The plan is therefore compared with the successor that it gives up (X203), and the
operator can choose that successor for good (X200). This mechanism has now had three rounds of bugs. If it has another, delete the way back under a waiver, and only stop.
