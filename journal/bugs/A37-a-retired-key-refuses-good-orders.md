# A retired key got signed refusals of good orders

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** A host gave the operator's order with a retired key, and returned the signed refusal to the operator.
`revoke-machine` exited 1 and was not left pending. `retire` exited 1, and the host destroyed the volume later.

**Cause.** A receipt names the order and not its key, and `SignerRetired` counted as final though the number stays free.

**Fix.** `SignerRetired` is not final. A node signs no receipt for it, and the tool ignores such receipts from older nodes.
It calls a key retired only from a signed review, before it sends. An activation is treated alike.

The same kind: a weaker key can use the number with the very same order, and be refused for its own sake (`RetiresItself`,
or its share of records or revocations). The tool believes such a refusal only if the cell's list of orders names its own
key. Otherwise it signs the order again, with the next number.

**Tests.** In `crates/cli/tests/cluster/middleman/verdicts.rs`,
`what_a_retired_key_is_told_does_not_refuse_the_same_order_by_a_good_key` and
`a_key_cannot_have_its_retirement_refused_by_signing_that_order_itself`.

**Cost.** One more review for an activation. A key that is retired between the review and the order exits 3, and 1 when
it tries again.
