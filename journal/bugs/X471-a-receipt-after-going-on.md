# A receipt that was merged after going on was passed over

Status: fixed

Found by: the tester of the fixes to `recover`. The fix of X43 caused it.

**How it showed.** The successor was current and unconfirmed. `recover` exited 0, and a retired vault signed.

**Cause.** Any current identity that lacked an order made it count as lost.

**Fix.** A receipt counts, as in 0.5, until the directory has a later identity's own word that it has served. That is its receipt for its activation or for an order,
or a note that it answered `recover`'s challenge. An inactive identity signs none of them. Whatever brings the two together, a merge or `recover`, names the lost order.

**What failed.** The first fix kept the receipt only while the cell could go back. That was inferred from the sent plans, so the order was still lost in a directory without them,
or once the next plan had been sent. It also caused X511.

**Rejected.** Taking the holders' confirmation or the note in `succession/` for the evidence. Both come before the activation, when the loss can still be shown before anything is served.

**Test.** `a_late_receipt_stops_the_plan_in_a_directory_that_lacks_the_sent_one` and its two neighbours, in `crates/cli/tests/cluster/recovery/lost_orders.rs`.

**Cost.** A directory that has never seen the successor serve needs a merge of any machine's copy first.
