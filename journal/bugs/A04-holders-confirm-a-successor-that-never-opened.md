# The holders confirmed a successor that never opened

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** Two plans were signed from the same recovery nodes. One host gave the nodes the first, and put the
second's certificate beside its review. The holders confirmed the second, which had no log anywhere, and their records
then refused every other source. The cell was lost with every disk intact.

**Cause.** A recovery node offered one cell key for its whole launch, and what a cell signs does not name its identity.

**Fix.** A node derives the whole cell secret from its launch's entropy and the offer's nonce, and on installing picks
its own offer whose key is the charter's. So no two plans, and no two foundings, share a key, and the secret of one plan
tells nothing of another. Holders sign no plan whose nodes were of 0.3. One that was already signed can still be applied,
and its proof must show the plan's own generation, which tells it from an earlier plan with the same key.

`apply` also called a plan refused on the starting seat's word alone. That now takes most founders.

**Not done.** `recover` still drafts anew when a needed launch gives no status. The host can as well restart its node,
and a second plan now costs only signatures.

**Tests.** `the_review_of_one_plan_does_not_pass_for_another_from_the_same_launches` and
`a_refusal_by_the_starting_seat_alone_is_not_final` in `crates/cli/tests/cluster/recovery/one_host.rs`. In the simulator,
`a_host_has_one_plan_answer_for_another`, which loses the cell with `Bug::PlansShareAKey`.

**Cost.** No format changes. If only the starting node has restarted, `apply` waits out its timeout and exits 3, not 1.
