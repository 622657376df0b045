# A receipt that was merged after going on was passed over

Status: fixed where the cell can go back

Found by: the tester of the fixes to `recover`. The fix of X43 caused it.

**How it showed.** The successor was current and unconfirmed. `recover` exited 0, and a retired vault signed.

**Cause.** Any current identity that lacked an order made it count as lost.

**Fix.** No order is lost while the cell can still go back.

**What remains.** The receipt is passed over, with the merge's warning, once a plan from that successor has been sent, or if another directory sent the successor.
The directory cannot then tell it from one that has served, as in X43.

**Test.** `a_receipt_that_comes_after_the_cell_has_gone_on_still_stops_the_plan`, in `crates/cli/tests/cluster/recovery/unconfirmed.rs`.
