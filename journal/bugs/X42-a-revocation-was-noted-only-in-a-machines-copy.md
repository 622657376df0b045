# A revocation was noted only in a machine's copy

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** An offline revocation was submitted from the output of `config export`, with exit 0. The mesh directory never learnt of it, so `proof check` believed the machine.

**Cause.** `order submit` wrote its floors wherever it ran, and no merge takes floors from a machine.

**Fix.** No floor or revocation is sent from a machine's copy.

**Test.** `on_a_machines_copy_an_order_succeeds_or_is_not_sent`, in `crates/cli/tests/cluster/placement/late_changes.rs`.

**Cost.** Such an order needs a whole mesh directory that reaches the nodes.

**Rejected, on paper.** Noting it when it is signed. An order that is signed ahead of need would then take effect at the next recovery.

**What its tester tried.** The first scripts pass. Reading showed no other way.
