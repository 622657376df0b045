# A lost order's receipt stops the recovery of a successor that has served

Status: fixed

Found by: the tester of the rule for settled successors.

**How it showed.** One holder who had confirmed was away, and no flag recovered the cell. X471's fix brought this back from release 0.5.

**Cause.** The directory keeps no record that it has seen the successor serve.

**Fix.** [The rule of X471](X471-a-receipt-after-going-on.md). A merge also takes the receipt for the activation of a successor that is current already, which it used to leave.
The evidence holds for that successor's own successors, which the lost receipt had stopped while they were unconfirmed.

**Test.** `a_successor_that_is_known_to_have_served_is_recovered_without_the_order` and the two after it, in `crates/cli/tests/cluster/recovery/lost_orders.rs`.

**Cost.** One empty file, which release 0.5 ignores.
