# A revoked machine could run every node out of memory

Status: fixed
Found by: the review of release 0.3, by reading

**How it showed.** After its revocation, a machine's secrets still got a peer link. A message of 1 MiB took a node from
17 MiB to 329 MiB, and a message may be 1 GiB.

**Cause.** Only the core cut the machine off. The link kept and decoded whatever an attested peer sent.

**Fix.** The link asks the core how long a message it could act on from that peer: none from a revoked machine, and 4 KiB
from one that has shown no membership proof and whose tips no recovery awaits. A longer one is passed over as it arrives.
Closing the link was not built, since the last messages to a revoked node tell it that the order has committed. A second
link for one member is refused if it comes from another machine.

**Tests.** `a_revoked_machine_cannot_fill_a_nodes_memory` in `crates/cli/tests/cluster/node/impostors.rs`, and
`an_unwanted_message_is_passed_over_and_the_next_arrives` in `crates/node/src/peers/tests.rs`.

**Cost.** None. The core ignored those messages already.
