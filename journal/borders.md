# What comes from outside a cell

## The problem

Nodes assert their invariants in release builds, since a node that stops is replaced and a wrong answer is not. But
every node applies the same entry. One cell exported a record whose epoch was above its counter, and the next claim
lowered the ballot. That stopped three of the new cell's five nodes, and then all five recovery nodes. The fuzzers had
missed it, because damage to a signed message only ever tests the signature.

## The record

| Option | Against |
|---|---|
| Refuse the whole batch | One bad record strands up to 1,023 good ones. |
| Mend the record | It hides that the sender is broken. |
| Leave that volume out, take the rest, and sign no receipt (chosen) | The sender's move stays open, which is also the alarm. |

Only the check can construct an import. That does not help a cell that has stored such a record, so a claim that would
lower an epoch now fails. Release 0.2 panicked on exactly those claims, so this needed no level. A cell of the real 0.2
that the record had stopped was recovered with this release. The bad volume then booted too, since a recovery's epochs
are above any of the generation before.

## The rest of the kind

A new fuzz target holds every key but the cell's own, and sends a live cell imports, orders, receipts, commands and
queries with values at their edges. With the two checks above removed, it finds the fault within a second. Another target
signs damaged offers.

Logs had been decoded and not replayed, "because a replay stops on purpose". Whoever has a machine's secrets can seal a
log, so a replay now checks the state and each entry first, and gives an error that names the rule. Reading for this
found one more assertion. A tip from a later move could lower a live record's counter, if the volume had been to a cell
that sent it back older. Such a tip is now passed over.

## Limited keys

A limited key could use up two things that all volumes share.

*Open moves* were limited to 64 for the cell, and the tools waited until there were none. Now each key has its own 64,
its own threads and its own pace of repeats, and the tools wait for their own volumes.

*Records* are never freed. A quota in the delegation would have left every existing key without one. So one key's orders
may add no more records than they leave free, which needs no setting and always leaves some for the next key. A claim
cannot be counted in that way. Its frame names the key's serial and not the key, and released programs echo that frame
field for field. Spare bits of the serial were considered, and would have let an older node pass a retired key. Instead
a node that is nearly full gives a limited key's programs a session that cannot create a volume. That let one
limited key's launches use up the room of the others, until [level 4 charged them at the hello](bugs/D17-one-limited-key-uses-up-anothers-records.md).

## Sizes

Three planted bugs in drains and reports had lost writes unseen, since no seed had the thousands of volumes that split a
step. With every such limit at one or two, and four more volumes:

| Planted bug | Ordinary seeds that catch it | Seeds with overlapping drains |
|---|---|---|
| A report ends within an entry | About 1 in 9 | Not tried |
| A drain skips a part | 20 of 1,500 | 8 of 75, with up to 7 volumes |
| A drain is taken for a later one's | 2 of the first 1,200 | 1 of 75 with up to 7 volumes, and 18 of 75 with 16 |

The third needs a second change of rules during a drain. An operator waits for each receipt, so the drain has to outlast
that patience.

With no bug planted, 6 of 39,700 such seeds failed, all in one way. A coordinator decided an ack, and then applied the
start of a change of voters in the same turn, before the ack had left. So the ack left with no majority of the new
voters. No write was lost, because the old voters had accepted it before their drains. The audit could have been taught
that. Instead a change of members now waits for the next turn, which costs nothing and keeps the rule simple. The six
seeds pass with that change alone, and so did a second sweep of 39,700.
