# A node that had outlived a recovery ended new boots

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** A paused node was left out of a recovery, and then ran again. About one boot in four exited 3, with "the cell has been recovered".

**Cause.** That node welcomed the program as the identity that its manifest pins. The program then heard of the successor, and ended as a running one must.

**Fix.** An instance that no cell has yet told of its volume has nothing that rests on the old identity. It drops the session, complains of the welcome, and shakes hands again.

**Rejected.** Having the relay pass over nodes whose term is behind. One host that claims a high term could then draw every hello. [X146](X146-boots-hang-beside-two-survivors.md) did it after all.

**Test.** `a_welcome_by_a_node_that_has_outlived_a_recovery_only_delays_a_boot`, in `crates/sdk/tests/volume/handshakes.rs`. The tester's script passes on real processes. Forty boots in a row
there did not show the bug, which needs a few quiet seconds before each.

**Cost.** Such a boot takes up to 2 s longer, until the old node is stopped.
