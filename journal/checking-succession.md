# Checking the operator's rules, and not a copy of them

## The problem

A million seeds passed on release 0.2, and checks on real processes then found four faults in its recovery. The simulated operator was
an imitation of the tools, with one directory that was always right. And the first model of [succession](succession.md) had left out
founding and the waiver.

## The model

It was first written with fifty lines of rules of its own, so that its verdicts came before the product was built. It forced two
changes to the design.

| Flaw | One way that it goes wrong |
|---|---|
| Signing a founding starts a record | A holder confirms a successor, loses its record, signs the old founding again, and then confirms a rival. |
| Any source of a higher generation will do | A waived plan opens and is given up, and an ordinary one is confirmed. The waived one has the higher generation, so every holder later accepts it as a source. A second founding of the same rules does the like to a holder who enrols from it. |

The first gave records that begin with their key, and the second gave lines. It also showed that a waiver's signers must vouch until
*every* holder has enrolled again, and that enrolling must forget the last plan.

Then those fifty lines were deleted. [The model](../crates/operator/recovery-rules/tests/model) now makes a real signed proposal, confirmation and
answer for each identity, and runs the library's records on them, once for each distinct input. In five sets of bounds the
number of states stayed exactly the same, which was good evidence that the library was the design. A flaw is
played by editing the stored record around the real rule, so the library has no switch for it.

Reading the library then suggested a third flaw, and the model confirmed it before it was fixed. Release 0.2 may have activated one
successor, and signed another of a higher generation from a second laptop. Holders who enrol from the first would accept the second
as a source. So a plan of an earlier release now counts only up to the generation that a holder has confirmed.

| Holders | Threshold | Plans | Also | States |
|---|---|---|---|---:|
| 3 | 2 | 4 | | 971,328 |
| 5 | 2 | 2 | A lost record, an enrolment | 616,320 |
| 3 | 2 | 3 | Two plans of an earlier release, four enrolments | 216,192 |
| 3 | 2 | 3 | Two lost records, two enrolments | 1,978,355 |
| 3 | 2 | 3 | Two foundings, a lost record, an enrolment | 7,746,335 |
| 3 | 2 | 2 | Two waivers, three lost records, three enrolments | 2,564,782 |
| 3 | 1 | 3 | A waiver, a lost record, an enrolment | 1,823,050 |
| 3 | 2 | 3 | A waiver, a lost record, three enrolments | 6,493,489 |

Moves and seat lists are not in it. A holder's rules read neither, and an identity takes part in no move before its activation, so
one line of confirmed identities is all that they need. The simulator plays both.

## The simulator

Its operator now drafts with the library, signs with three holders' records, and runs the library's `install` on a laptop that may die
at any step. It switches laptops, copies one directory over another, restores a backup from any step, loses records, and revokes
machines while the cell is closed. Its signers still know the truth about the logs, but not about rivals: unless the plan has a
waiver, only their records may stop one. In the end it must get the cell back with the manual's remedies alone, and a holder's
refusal must be enough to find the right source.

Each of the four faults is a planted bug. Two are switches in the rules, and one is in the node. The last is in the simulator, since
the library has no files to lose. The counts are of seeds that end with that very harm.

| Planted rule | Caught as | Of the first 1,000 seeds with mishaps |
|---|---|---:|
| Only voters' logs are ranked | A stale answer | 38 |
| Holders keep no record, and a later identity on a disk is the only guard | A stale answer | 4 |
| Floors are ordered after the opening | A node that was shut out has the secret | 51 |
| A revocation counts once a directory has it, in a file that a copy replaces | A revoked program is answered | 11 |

One seed in 25,000 with mishaps then failed on the new rules. A founding was given up and made again. Later the operator restored an
old directory, made the abandoned founding current, and hosts showed its logs. The holders' records covered every founding, so they
confirmed an empty successor, whose nodes would have deleted the real cell's logs. The model had passed this, because it took two foundings for two
cells. A record now covers only the last founding that its holder signed, which is also simpler, and the model checks that.

Two wrong guesses are worth keeping.

- We expected the first bug to show by itself, and 675 seeds with mishaps never showed it. It needs a deposed leader with a long tail,
  and signers who count a spare's log as honest. They had been as blind to spares as the plan was.
- More kinds of mishap made each old one rarer. The harm of an export before the activation fell from 9 seeds in 3,000 to none. The
  power is now cut when the export is seen in the leader's log, not at a guessed time, and it is back at 3 in 1,000.
