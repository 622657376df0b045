# Formats that can change

## The problem

Release 0.1 had one constant, `wire::VERSION`, at the front of every encoding. Ids, signatures and sealing keys are hashes of encodings,
so raising it for any one message would have renamed every volume and changed every key. Nothing could change, and the fixes to
recoveries, moves and the write path all had to change the node's state and its log.

Reading the code for this showed two more faults. A node that met an entry it could not decode panicked, so one newer leader could have
ended a majority at once. And the log reader took a frame that opened but did not decode for the end of the log, with a warning, and passed
over such a checkpoint for an older one. An older release that recovered from newer logs would have rolled the cell back.

## Hashes

Hashes and keys now take `wire::canonical`, which is 0.1's bytes for ever, and each format has its own version byte. Moving the hashes to a cleaner
encoding was not an option, because the sealing key of every stored volume depends on them. The vectors that pin them were computed by 0.1's own code.

## Reading the logs of 0.1

| Option | For | Against |
|---|---|---|
| Keep today's types able to decode the old bytes | No new code | Postcard has no field names or defaults, so this freezes the state for good. |
| Convert each old entry, and apply it with today's rules | Only the types are copied | The rules changed. An import without the owner's order is refused today, but 0.1 acked writes on top of such imports. |
| Replay with a frozen copy of the old rules, and convert the final state (chosen) | An entry keeps its meaning, and only one small file follows later changes | About 600 lines in the node's image |
| Convert offline with a tool | Nothing in the node | Only an enclave can unseal a log. |

The copy is shorter than the original, because permits and the outcomes of orders end with an identity. To check it, at 25b6786, where today's
rules were still 0.1's, every log that the simulator replayed went through both machines. In 5,000 seeds, over 465,000 replays gave the same
summary, roster, floors, shipments and rows. That check cannot be kept, since the rules have moved on. The stored fixture keeps a small one: one
node's checkpoint is 0.1's result for the entries in the other nodes' logs.

One guess was wrong. The first copy left out the hash of the last order, as nothing read it after a recovery. Within the hour, plans were being checked against it.

The log's version stands inside the seal, and the byte outside stays 1. Segments are reused, so what follows the last frame is arbitrary, and an
unknown outer byte has to mean "the end". Only a frame that opens can prove that a newer release wrote it.

## Nodes of two releases in one cell

From 0.1 there is no rolling upgrade: it would need two write protocols in the product, and 0.1's nodes panic on what they cannot read. Later releases have levels.

| Option | Why not, or why |
|---|---|
| The owner orders the new level | One more step to forget, and the cell must check the members anyway. |
| Keep each member's level in the roster, and rise with the swap that removes the last old one | It needs no new entry, but founders are seated without stating a level, so a new cell would stay low until every node had restarted. |
| Members state their level in pulses, and the leader proposes a rise (chosen) | A member is one launch, so what it said stays true. The rise takes the one slot for a pending change of members, so no admission can cross it. |

The cost is that an upgrade cannot be undone once the last old member has gone. Until then it can.

A member that is sent an unreadable entry could exit cleanly, but every follower would do so together, and that closes the cell. So it drops the
message before logging it. The entry cannot commit on its vote, its log stays readable, and the cell at worst stalls. The price is that a follower decodes each entry twice.
