# Activation, and plans that are checked against the owner's records

*The record beside the signing key has been replaced by [the root holders' own](succession.md).*

## The problem

A review by hand found four ways to roll a volume back or lose it through a recovery of release 0.1, and [a harsher simulator](harsh-owner.md) then found each of them too.
They had two causes.

- **An identity acted as soon as it opened.** We had argued that a successor which no manifest pins "has acked nothing and may be abandoned". But it could export a volume that
  its own successor still held, sign for an import that its successor never saw, and delete the logs that its successor needed.
- **The logs vouched for themselves.** A plan listed as missing only the voters that the chosen log knew of. Old logs agree with each other, so machines that were replaced long ago,
  or a majority from before a spare took a vote, gave a plan with nothing missing.

## An identity that acts before it is chosen

| Option | Why not |
|---|---|
| Never abandon an identity that may have opened | A keeper that dies just after the charter leaves too few logs to recover, and the tool cannot tell that from a lost reply. |
| Hold back only moves until a program has claimed | A cell with no running program would never finish a move, and the deleted logs remain. |
| Let the root signature on the charter be the choice | The roots sign before anyone knows whether the cell will open, so they must be able to sign twice. |
| **An order that activates, given after the charter is current** | Chosen. |

The order needs only the signing key, so the roots do not meet again. It has no sequence number, since a repeat changes nothing.
An inactive cell still takes orders that raise a floor, so that a new cell has the fleet's floors before it serves anyone.

The tool must never activate two successors of one identity. A record in the mesh directory is not enough, because two copies of the directory know nothing of each other.
So there is a second record beside the signing key, and recovery nodes report the files of any later identity on their disks. A second successor now needs an old directory,
another copy of the key, and every host hiding its files. A host that makes up such files cannot stop a recovery, because its seat can be left out.

## A plan that looks complete

The owner knows two things without asking any host: which machine holds each seat, and the last order that the cell signed a receipt for. Both are now part of the plan that the roots sign,
and every founder checks the plan against them again. A seat that makes no offer from its own machine must be named with `--without`, and the signers are then shown the strict assumption.
Spares count, since the logs that say "spare" may be the old ones.

Receipts bound how old the logs can be only back to the last order. Acked writes have no receipt at the owner, so if every host shows an old log, the plan cannot tell.
What remains then is the volume's own disk, which a boot refuses with `mesh_behind` if it proves a later ack.

We considered an order that raises a head to such a disk, so that the volume could boot again. The disk comes from a host, and may itself be older than the last ack,
so the order would turn a detected loss into an undetected rollback. The runbook retires the volume instead.

## Evidence

The tests cut `recover apply` and `cell install` off after each of eight steps, then repeat or abandon them, under load. Others replay each of the four faults on real processes.
The adversarial host plays six attacks on a recovery against any program, and the demo plays one.
