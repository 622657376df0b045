# Modelling copies, deletion and takeovers

## The problem

Copies will let an acked write outlive its host. Each host will run a *store*, which holds no volume's key, and stores will delete files and let standbys take over with no operator.
A wrong rule there loses data, so we searched the rules before building them. The models are in [`lab/models/tests/copies`](../lab/models/tests/copies/main.rs), and share no code with the product.
Of these rules, only the one for dead files is built so far.

## The rules

A *group* is six machines, two in each of three zones. One in each zone is a volume's *home*. The *head* is the digest that the mesh holds.

1. A *receipt* says that an attested store has synced, and checked by hash, everything that a digest needs.
2. An owner advances only with receipts from two zones. It takes the group from the volume's own files, whatever an older manifest says.
3. No two instances write to one file.
4. A store mends itself from any peer, and checks the hashes.
5. A store deletes only files that are dead under a record which the mesh has had, however long ago. [The format](../crates/program/sdk/src/format/volume-format.md) defines that by the epoch and the *mark*.
6. A replaced segment stays in the inventory until its last reader ends.
7. A store that is no home drops its copy only with all three homes' receipts for a head, and only if it holds nothing live past that head.
8. An owner sends *beats* to all six stores, but only while it reaches copies in two zones. A standby takes over only if four stores miss the beats, and it has receipts from two zones itself.

## What the searches found

| Model | Bounds | Size | Planted bugs, all caught |
|---|---|---|---|
| Durability | Four stores, two owners, a compaction, a change of home, and one hostile zone after another | 16,772,081 states | 13, and one promise that is too strong |
| Deletion | Four records and two new files, with scans and a successor | 73,406 states | 4 |
| | Five records and three new files | 3,221,576 states | |
| Takeover | Every set of cut links, dead hosts and stand-ins among six hosts | 50,331,648 cases | 4 |

The rules hold in all of them. Three things that looked safe are not:

- **Two zones' word does not justify a takeover.** With stores that stand in for homes, 636,840 cases flap.
- **Three good copies do not mean that a zone has healed.** A write in flight may rest on a receipt from a disk that has since been wiped. An owner must forget receipts when their link ends.
- **The mark cannot be the last acked counter alone.** A merge that began earlier would lose its unfinished file.

The first versions were throwaway programs, one of them in Python. These give the same counts, for the rules and for each of those programs' bugs. The deletion model has since gained the
rule that [format 4](volume-format-4.md) added, by which logs go as soon as a checkpoint has passed them. It is safe too, and its planted bug is the fourth.

## Keeping them quick

The full search of durability takes minutes, so it is ignored by default. Our first small worlds each had one hazard beside the compaction, and the tests took 36 s of one core.
The compaction is what multiplies the states: without it, all other hazards together have 286,595, where hostile zones in turn had 3.4 million with it. So it became a hazard of its own,
and the tests take 16 s. Only the full search joins a compaction with a second hostile zone. Each bug is planted in a world that is also shown to be safe without it.

The takeover model needs no smaller bounds. A dead host's links do not matter, so 961,656 tries stand for all of its cases.

## What they leave out

They assume the mesh, the hashes and attestation. They have no recovery that loses writes, under which deleting is unsafe, and no fences, quotas or timing. They do not show that mending ends.
The takeover model has a network that stays as it is, and every live host reaches the mesh.
