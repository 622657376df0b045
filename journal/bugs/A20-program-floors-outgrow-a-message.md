# Three orders of a limited key left a cell that took no order and could not be recovered

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** After three program floors with names of 90,000 bytes, no review fitted a message, so the key could not
be retired. After a power cut no node could make an offer.

**Cause.** Program floors had no bound, and all travel in each review, move and charter.

**Fix.** From level 4 they have 32 KiB of their own, apart from revocations (`state/floor_shares.rs`). A key adds no more
than it leaves free, and limited keys stop at three quarters. An existing floor can always rise. The state machine
judges, so pipelined orders cannot pass, and the refusal has a receipt, which takes the pending file away.

**Tests.** `crates/mesh/tests/cell/floor_shares.rs`. Its last test fills both rooms with 15 keys, and measures a review and
a charter.

**Cost.** One key sets floors for about 580 programs with names of 20 bytes. A cell has no bound until its last node is
upgraded, and nothing shrinks floors that have already outgrown a message.

**Not built.** A check in the leader alone, which needs no level. Its refusal would have no receipt, it could not tell one
key's floors from another's, and an old leader would not make it. A limit on one name, since the room bounds that too.
