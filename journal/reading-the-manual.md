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

## Two words with two meanings

"Enrol" meant one thing for a machine and another for a root holder. The holder now *starts its record*, in the code and the
manual, and only the command `root enrol` keeps the word. "Fingerprint" now names only a mesh, and a checkpoint has a hash.

## Its length

The manual had 51,765 words, against an aim of 43,000. Reading every page for repetition gave only about 1,500 of them,
because the pass above had taken the rest. The others were reference for someone who is changing the code: four
specifications of formats, and the lists of what the simulator and the models check. Those moved, whole, into the rustdoc
of the code that they describe. The specifications stay Markdown files, so that the test of links still reads them.

## The runbooks on real machines

The tests run the runbooks through stand-ins for `ssh`, `rsync` and `systemctl`, and no test boots systemd. Reading each
command against the real units found what the stand-ins hid:

| Hidden by | On a real machine | Mend |
|---|---|---|
| Running the built-in `kv` if a host had no image | A program that moved to a new host had no image there. | The runbooks copy it, and the stand-in has no fallback. |
| Flat directories | Nothing made `/usr/local/lib/tallyguard` or `/var/lib/tallyguard/volumes`. | `rsync --mkpath`, and the unit's `StateDirectory` |
| Running `tallyguard platform` | The unit runs `tallyguard-platform`. | The rehearsal does too. |
| The set-up's shell functions | Neither upgrade page could be pasted. | Both use `ssh` and `rsync`, or link to a runbook. |
| A step in prose | A platform's signer floor needed an edit of every unit file. | The unit reads `/etc/default/tallyguard`. |

## Following the manual of 0.7

A model that had written none of the code followed the manual with a development build. As an ordinary user it ran the demo,
the README's commands, the trial of copies, the set-up and every runbook of copies. It also ran the first program, a volume of
300 MB with a damaged segment, and Redis with three copies through the loss of its host's store. Every command did what its
page said. These places misled it:

| Where | What a reader would believe | What is true |
|---|---|---|
| `--check-later` | The old disk can go once the scrub says that it has read every segment. | That line also came after a warning of damage. |
| The set-up | The stand-in for `ssh` is a detail of a late section. | Without it, the page's commands go to real machines. It is now the first step. |
| `attack --ballast` | 40 MiB gives any volume segments. | With one copy it takes 128 MiB. |
| A mounted Redis with a mistyped flag | It runs, since its boot succeeds and `run` exits 0. | It has crashed, and only `--show-output` says so. |
| The recovery checklist | Programs exit after a recovery. | Most carry on. |
| The table of attacks | It covers every promise. | It had no row for segments or mounts. |
| The demo's last scene | The "owner" recovers the cell. | The manual's owner is an instance of a program, and this was the operator. |

The hardest pages were not hard for their sentences' length. They gave a rule's reason before its use, or used a word that only
its author had: *beat*, *depose*, *passes for*, *go on from*. So each was rewritten in the order in which a reader acts. The words
for that came from facts that stood on two pages, chiefly the two on copies.

We left the rules for rare recoveries in the operators' design page. Moving them into the manual would have added a twelfth to it,
and each error message already says what to do.
