# The root holders choose one successor

## The problem

Recovery was wrong in two releases. [Release 0.2's rule](activation.md) was that the tools activate only one successor of each
identity, and it kept that choice in the mesh directory and beside the signing key. Checks on real processes broke it in three ways.

- A `recover apply` that had timed out was repeated from a second laptop, or after the signing key was replaced. Neither knew of the
  successor that had been activated meanwhile, so two served, and a locked account got its attempts back.
- A successor got its floors by orders after it opened. A revoked machine that waited with the public charter was admitted in
  between, and so was sent the new secret.
- All floors were in one file, so the manual's own `cp -r`, or two commands at once, erased a revocation.

Each time, safety rested on a file that an operator may copy, lose or restore. And the simulator could not see it, because it ran an
imitation of the tools.

## What was chosen

The root holders are the only parties that every recovery needs, so they are the acceptors of a Paxos. A plan's generation is the
ballot, signing it is the promise, and a quorum's confirmation is the decision. Nodes enforce the quorum. The charter carries the
floors, and the first state has them. The rules are in `crates/succession`, with no I/O. `install` there drives a `Workstation` trait
with blocking calls, so the command line, the simulator and the tests of cut-off commands run one order of steps. A state machine
that returns steps would have left that order to each caller.

| Decision | Other options | Why |
|---|---|---|
| `root new` creates the records, and only those can be started by signing a founding | Any signature of a founding starts a record | A holder who lost its record could sign the old founding again and so get an empty one. The model forks. |
| A holder who did not sign the founding must enrol | A record that is as old as its key covers every cell | The model allows both. But an earlier release's tools can use the key without its record, and one more step at set-up is cheap. |
| A waiver starts a new *line*, which older records do not cover | Advise holders to enrol again | With "the source has a higher generation" alone, the model forks through an abandoned waived plan. Now renewal is enforced. |
| The challenge of `root enrol` is an inspection of no volume | A new admin message | Only an active identity with its majority answers one, and nodes of 0.2 do too. |
| The leader checks the confirmation, and the log keeps the old entry | A new kind of entry | No node of 0.2 can read the charter of such a successor, so every leader of it checks. No level is needed. |
| A node signs its logs' floors apart from its offer | A field of the offer | All offers travel in one message of 256 KiB, and 4,096 revocations take 36 KiB in each. |
| A refusal leaves the holder's record beside the plan | Ask for the right directory | The record holds the confirmed charter, so any workstation can go on, even if that directory is lost. |
| `--without` leaves a seat out even if it answers | Relay its tips through the operator | Millions of tips do not fit admin messages, and a hostile host can withhold them there too. Its log is still read as a witness: a later term or commit there stops the plan. |
| `manifest program` asks the cell. With no answer it needs `--identity`, unless the key has seen that identity and no security version rises | Only warn, as we first did; always refuse | Signing with no network is documented, and no file can know that it is old. But the harm is a security fix that is pinned to a leaked identity, and that now rests on no file. A key that missed a recovery can still sign its old version for the old identity. |

## What was wrong along the way

- The first draft tied an enrolled record to descendants of the identity that it enrolled from. The model still forked, and lines
  replaced that.
- A plan with a waiver refuses any later identity on a disk. So a waived successor that opened and died blocked every further plan.
  Such a plan now starts from the successor that is known to have opened.
- A new draft overwrote a signed one, and the next draft used the signed one's generation again, which its signer refused. An unsigned
  proposal now remembers the generations before it.
- Applying the charter's floors before the logs' tips would have dropped the acked writes of a host that was revoked while the cell
  was closed. They are applied after.
- `root sign` said that one intact log for each write is enough. That is false once anything has been shut out, since its holder can
  forge a log. The model of logs showed that it is false even before that: what holds is one honest host in every majority.

## What remains

A restored record cannot be detected, and neither can an HSM that signs bytes which no `root request` wrote. A founding has one
signature, so the same rules can be founded twice. Programs pin one of the two, a record covers only the last that its holder
signed, and only [the one that a quorum has enrolled with](bugs/A17-an-abandoned-founding-is-finished.md) gets volumes.
