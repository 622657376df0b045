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

## What one cell's key could do to another

A review of release 0.1 showed that the destination believed any consignment signed by any card that the roots had ever signed. The key of a long-dead identity could make a
moved volume live and empty in its birth cell, and raise the generation to 65535, after which no recovery is possible.

The consignment now encloses the owner's order and the card that it was given to. That was not enough, which we saw only while writing the test. After a volume has gone from A to B
and on to C, A's key still holds a genuine order for it, and B accepts any higher move number.

| Option | Verdict |
|---|---|
| Put the move number in the order | An offline signer does not know it |
| The destination remembers each order that it has used | It misses an order that never arrived, such as one with wrong addresses that a later order replaced |
| **That, and each consignment names the source's oldest open order, below which all are void** | Chosen. The set also stays as small as the number of open shipments |

What remains is the source's latest unused order for that destination, in the hands of that source's key. The owner did order that move.

"No higher than the source's generation" was first read as the source's card. That strands a volume that goes from a recovered cell through one that never was, since the middle
cell's card says 0. Each cell now keeps the card that raised it, and passes it on as proof.

A conflict with a live record refuses the receipt and raises a gauge, but the other volumes of the order are taken. Refusing all 512 would turn one bad volume into an outage.

## Floors

A move into a cell with lower floors let a retired key's manifest write again.

| Option | Verdict |
|---|---|
| The destination raises its floors to the source's | One cell's key could then shut every node out of another |
| Each record carries its own floors | It never stalls a move, but protects too little: a cell that still admits a leaked key's nodes and orders protects no volume from that key |
| **The destination takes nothing while a floor is lower** | Chosen. The command checks first, so only a race leaves volumes waiting, and raising the floor frees them |

A new cell gets the highest floors of the others before it is activated. They are written to `floors.json` first, so a founding that is cut off and then recovered still gets them.

## Sending again

A move's addresses could never be corrected. A later order for a volume in transit now takes it over from the earlier shipment, which also brings a current signing key.
The old cell keeps each last head for ever, in a separate allocation of about 80 bytes. Sending it after the receipt is a separate order that asks first: if the destination served
writes and then lost them in a recovery, that order completes a rollback, so a plain repeat of the move must not do it.

## One program for each volume

`kv` could be signed for a limiter's volume and reset a locked account. The program's id now sits beside the record, since released programs decode the record itself.
Only a claim is refused. Refusing the head too would name the cause sooner when the disk is also wrong, but any verifier would then need a reserved name, and those built on release 0.1 have none.

Release 0.1 recorded no program. Demanding an order for every old volume would make the upgrade a second ceremony, and the order would repeat the name that the owner types
when signing. So the first claim binds. No old manifest can make that claim, because the upgrade gives the cell a new identity. The tools record the program at the first
signing, say so, and refuse if the manifest that they would replace names another. An owner who names the wrong program then, with no old manifest at hand, is not caught.
