# Reading the manual cold

## Method

A model that had seen neither the code nor the journal read the README and every page under `docs/`, in about the index's
order. It explained the pages back in notes, and listed unclear sentences, undefined words and contradictions. It wrote
the notes in two batches, not after each page, so a later page may have explained an earlier one. It then checked its
main doubts against the source and the journal. It built nothing and ran no command of the manual.

## What was untrue

| The page said | The source says | Mend |
|---|---|---|
| To upgrade a platform, copy `tallyguard` and restart the unit. | The unit runs `tallyguard-platform`, so that restarts the old one. The rehearsal runs `tallyguard platform`, so no test noticed. | The runbooks now copy that binary too. |
| Charters and orders are at version 2, and no operator's file is past it. | Orders are at 1. Charters, delegations and manifests are at 3. | The list of formats agrees with the source. |
| While a majority is well, the other *nodes* can do no more harm than by stopping. | A compromised node can forge any answer, as the threat model says. | The promise is about their *hosts*. |

## What the reader could not follow

| Kind | Examples | Mend |
|---|---|---|
| A word before its definition | Holder, waiver, submission, checkpoint, closure, storm | Each is defined where it is first needed. |
| One word for two things | A volume's record and a holder's; "the mesh" for a cell | Concepts gives both meanings. |
| A rule compressed until only its author could read it | "If seven finish first", "A storm waits on the hosts", "Leaving a stalled link is free", a limited key's share of records, the three lists of events | Rewritten from the source. |
| A pronoun with two candidates | Which halt order a stolen key can void; whose keys hold in which mesh | The noun is repeated. |
| A seeming contradiction | A node "never reads" its log, yet keeps records from it | It never *trusts* the log. |

The write path, the change of owner and the steps of a recovery were explained back correctly. Repetition was cut to pay
for the new words, so the manual is no longer than it was.

## What is left

"Enrol" still means one thing for a machine and another for a root holder, and "fingerprint" one for a mesh and another
for a checkpoint. The README and the performance page use "modelled" disks, which only the benchmark's page defines.
