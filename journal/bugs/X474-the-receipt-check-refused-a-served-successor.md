# The check of receipts refused a successor that had served

Status: fixed

Found by: the tester of the fixes to `recover`. The fix of X434 caused it.

**How it showed.** Every holder reported its confirmation, and no flag went on. A mistaken `--abandon` also led back from it.

**Cause.** Reports did not count.

**Fix.** The rule of X470 counts them. Nor does `--abandon` leave an identity that has signed the last receipt.
Since [Y122](Y122-a-confirmed-successor-lost-an-order-in-silence.md), the way on is a merge that shows the activation, and no flag.

**Test.** `the_reports_of_most_holders_count_as_their_confirmation`, in `crates/cli/tests/cluster/recovery/lost_orders.rs`.
