# The receipt for an order that a recovery had lost blocked the next recovery

Status: fixed
Found by: a tester of recovery

**How it showed.** A recovery lost two orders that a colleague had given. That directory was merged in later. At the next outage, sound logs were refused for lacking order 2.

**Cause.** The last order was the highest receipt of any identity of the cell.

**Fix.** A predecessor's receipt is passed over if the current identity's plan began without that order, and
[a successor has served](X471-a-receipt-after-going-on.md). The file stays, as evidence.

**Test.** `the_receipt_for_an_order_that_a_recovery_lost_blocks_no_later_recovery`, in `crates/cli/tests/cluster/recovery/copies/merges.rs`.

**Cost.** None.
