# Moving a volume between cells

## The problem

At most one cell may answer for a volume, through crashes and replays on both sides, and the program must not restart.

## The order of steps

The old cell commits "moved" first and the new cell imports second, so there is a gap in which nobody answers and never an overlap. The program waits through the gap.
It cannot mistake the gap for a new volume, since only the cell of a volume's birth lineage may create it, and that cell keeps the "moved" record for ever.

## How the record travels

| Option | Verdict |
|---|---|
| An attested link between the two leaders | The first design. It needs a second kind of handshake, and the link proves only a node's image, so each side would still have to prove its cell's key |
| The operator's command carries it | A command that dies midway strands volumes until someone runs it again |
| **The old leader offers it, signed with its cell's key, until the new cell signs a receipt** | Chosen |

A signature by the cell's key says more than an attested link does: only admitted nodes hold that key, and the roots signed the card that names it. A record holds
no secret, and a replay does nothing because moves are numbered. So the channel needs no properties at all, and is the plain admin port.

A consignment names the destination's lineage and a lowest generation, not one identity. Otherwise a recovery of the destination in mid-move would strand the volume.

## A mistake caught on paper

An order first named each volume by its id, with a flag saying "born here", so that a volume could move before its first claim. A wrong flag would have exported an
empty record for a volume that lives elsewhere: a rollback to nothing, one typing error away. Orders now give the birth lineage and name, and the cell works out the id.
