# A node logged that it acked nothing while it acked, and the manual relied on that log

Status: fixed. [The record of disks has since been deleted](../marks.md), so a node that moves always deletes its old log first

Found by: a tester of the operator's tools

**How it showed.** A node on a new disk of 200 KiB acked 13 writes, while its last line said "the node acks nothing, because its disk is full". The power failed, a second node's machine was lost, and a bit of
the checkpoint flipped. The manual allowed the old log if the move "had just begun", which that line suggested. The recovery lost 12 writes.

**Cause.** A fault lasts until the node has a segment, but each checkpoint releases its votes.

**Fix.** The line now says "acks late or not at all". The node logs `may ack on its new directory` at its first whole checkpoint there. The manual says to recover without that seat's log. It gives the old
log only as a last resort that can lose acked writes, and says that a missing line proves nothing.

**Test.** `a_node_says_when_it_may_ack_on_a_new_directory_and_never_denies_it`, in `crates/cli/tests/cluster/node/disks.rs`.

**Cost.** None.

**Limits.** The tester's script takes that last resort, and still loses the writes. No recovery could keep them, since both nodes that had them have lost their logs. The volume's true disk is refused with `mesh_behind`.
