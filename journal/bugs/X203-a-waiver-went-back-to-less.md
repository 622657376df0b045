# `recover --waiver` gave up a lossless successor for old logs that held less

Status: fixed

Found by: the third tester of the recovery's fixes. The fix of X140 caused it.

**How it showed.** The only seat with a deletion was switched off between two runs, and the deleted key signed again.

**Cause.** The verdict on file was acted on two runs later, and the new plan was never compared with the successor.

**Fix.** Under a waiver, the new plan must reach further than the successor's did, or as far with all the logs that it read. Otherwise
`recover` stops, and `--accept-damage` goes on from the successor.

**Test.** `a_waiver_keeps_that_successor_if_the_old_logs_then_give_no_plan_as_good`, in `crates/cli/tests/cluster/recovery/late_logs.rs`.
That covers the stop. The comparison of two plans is shown only by the tester's script.

**Cost.** None.

**What its tester tried.** Both forms of its script, which pass.

That fix has since been [replaced by one rule](../late-logs.md#a-successor-that-was-not-activated), which a model checks.
