# Going on from a successor carried out its withdrawn revocation

Status: fixed

Found by: the tester of the new rule for successors.

**How it showed.** The operator followed X201's new advice. Under a waiver, or after one confirmation, `recover` then went on from the refused successor.

**Cause.** Its floors were not checked on that path.

**Fix.** They are, unless a quorum has confirmed it or the operator names it.

**Test.** `and_in_one_that_merges_it_before_the_confirmation`, in `crates/cli/tests/cluster/recovery/spent_orders.rs`.

**Cost.** None.
