# Carrying on after a recovery

## The problem

A recovery clears every owner. Each running program waited out the outage, and then exited just as service returned. Its supervisor started it again, and it
lost its cache, its connections and its writes in doubt. A large volume with one copy also hashed every segment first.

## The rule

A live owner may do only what a boot on its own storage could do. It reads the successor's head, which must have its own epoch and a digest of its own that is
no older than its last ack. It searches its directory or its stores for proof of a later ack, as a boot does. Then it sends an ordinary claim.

## Options for the writes in doubt

A claim moves the counter into the new generation, so the owner's unacked records can never be advanced to. These were weighed by reading, and only the last was built.

| Option | Against |
|---|---|
| One new command that claims and advances to the newest synced record | It covers only what is synced. Writes that wait for a checkpoint's ack, or for the window, would need new counters. With copies a record in flight gets no receipt, since stores refuse an owner that the mesh does not name. |
| Give the owner its epoch back, let it finish, and then claim at rest | Voters take a ballot whose owner was cleared to be over for good, and drop its tips. It also needs two commands, a level, and writes refused while it drains. |
| The recovery keeps owners | It changes what every release makes of the same logs, and a program of 0.6 could go on with an older head. |
| Claim first, and write the state afresh from memory (chosen) | It costs one checkpoint if anything was unacked or unfinished. |

The last needs no change to the cell, so it works with nodes of 0.6, and every floor, revocation and binding applies to it as to any claim. The writing is a
[healing](healing.md), which already replaces a backlog by a checkpoint whose digest follows from no log. So no file falsely proves that the old tip was acked.

**The trap** is that the mesh's counter is now past the last ack. If the storage took it for an ack, it would remove the files that the head still needs, and old calls would succeed.
So the last ack stays where it is until the new record lands, and only the window and new names count from the epoch.

## What still exits

| Case | Why |
|---|---|
| A large volume uses a segment that the head does not list | The claim makes that file dead, so stores delete it. In the SDK's test, whose tables spill every few writes, that is nine owners in ten. It needs a spill or a merge to land during the outage. |
| A program with its own files | Its drafts and gaps have counters in their names, and only the program could write them again. |
| The successor's record names the owner | A move that was sent again can put back such a record. In the model, going on from it gives one counter two states. |
| A second recovery during the first's claim | It may have hidden the answer. |

Raising a head that is behind was not built. The model shows that it hides a loss which a boot would report.

## The gain

5,000 programs made 50,000 writes a second, and their cell was down for a second before its recovery. The two commits ran in turn on 32 cores.

| Three runs of each | Exit and boot again | Carry on |
|---|---|---|
| Writes that failed | 71,022, 69,301, 73,437 | 0, 0, 0 |
| Writes that were not made, since their program was down | 41,709, 37,181, 48,843 | 0, 0, 0 |
| From `recover apply` until the last program had claimed, s | 1.7, 1.6, 2.0 | 1.4, 1.4, 1.3 |

The longest write waited 2.6 s. The fleet's threads ran up to 0.9 s late meanwhile, probably because they make an owner's handshake at once, where they queue a boot's.

## Checks

`lab/models/tests/renewal.rs` searches two instances and a recovery to any earlier record, and breaks without each of the four checks. The SDK's tests crash an owner at every step, also on a disk that deletes
dead files, and catch five planted bugs. The simulators run it with the real cell and with the real stores.
