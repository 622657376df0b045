# A leaked key took every number by giving the same order first

Status: fixed

Found by: the tester of the cells' fixes

**How it showed.** An offline key lost six numbers of six.

**Cause.** Any listed order with the same hash counted as the order's use.

**Fix.** It does not if it was refused for a reason that depends on the key.

**Test.** `a_key_cannot_put_off_its_retirement_by_giving_that_order_first`, in `crates/mesh/tests/cell/order_turns.rs`.

**Cost.** None.

**What its tester tried.** Its script, which passes.
