# One host blocked orders, its own revocation, or the retirement of a key

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** With 50 reviews a second at each follower, none of 240 tries of an order reached the log. With a fast
clock for 20 ms, the leader had its own revocation refused 20 times of 20. And one node on an old manifest made
`order signer-floor` exit 2.

**Cause.** All that a follower passed on shared one allowance. The leader judged a revocation by how lately it had heard
the others, on its host's clock. The tool refused a floor if any node ran below it.

**Fix.** At the leader, each key's verified orders with the next number have an allowance of their own, and so have each
follower's reviews. An order needs a review first, so a follower asks once for all who are waiting, and signs the answer
for each nonce (`node/via_follower.rs`). A voter's revocation is proposed once a linked majority on other machines has
answered a roll call and says that it syncs. Until then it waits and uses no number, and the test reads no clock
(`member/voter_stops.rs`). The tool refuses a floor only if most voters run below it, and otherwise warns.

**Tests.** `crates/mesh/tests/cell/crowded_orders.rs`, `a_leader_cannot_have_its_own_revocation_refused_in_a_healthy_cell`
in `voter_stops.rs`, and `only_a_majority_of_the_voters_keeps_a_floor_from_rising` in `crates/ops/src/order_checks.rs`.

**Cost.** A revocation that would close the cell exits 3 and stays pending, where it exited 1. It takes effect by itself if
the voters recover before another order has its number. After four reviews in a row, a follower's next waits up to 125 ms.
A floor can now rise over a node that the operator forgot, which must then be upgraded before it can rejoin.

**Not built.** Racing an order through every follower, as a late submission is. A leader's host that resets a link at each
order is [H14](H14-a-leaders-host-resets-each-order.md).
