# `recover --waiver` went back and forth between two identities for ever

Status: fixed

Found by: the third tester of the recovery's fixes. The fix of X140 caused it.

**How it showed.** Too few old logs were left, and eight rounds gave no plan.

**Cause.** A way back that had failed was tried again.

**Fix.** As for X203. The operator's choice is kept on file.

**Test.** `a_waiver_keeps_that_successor_if_the_old_logs_then_give_no_plan_as_good`, in `crates/cli/tests/cluster/recovery/late_logs.rs`.

**Cost.** None.

**What its tester tried.** Its script, which passes.

That fix has since been [replaced by one rule](../late-logs.md#a-successor-that-was-not-activated), which a model checks.
