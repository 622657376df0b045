# The next recovery deletes the evidence

Status: open; the manual now says so
Found by: a tester of the operator's fixes

**How it shows.** A recovery with `--accept-damage` lost a write that only an absent disk had. The disk came back, and its node kept the log. The next plain recovery deleted it, though no plan had read it.
Keeping such a log is [new in 0.8](../signs-of-life.md#losses-that-stay-and-why), and that work left this gap. Release 0.7 deleted it at once.

**Cause.** `sources_of_a_partial_plan` knows only the newest plan, and `forget_predecessors` applies its answer to every earlier identity.

**The fix to try.** Judge each log by the plan that succeeded its own identity. A node has only the newest charter, so it would have to mark a log when it first keeps it. A disk that first returns after two
recoveries has no such mark. Keeping every log that the newest plan did not read would need no mark, but would leave old logs behind after ordinary recoveries. Neither was tried.

**Test.** `known_issue_a_log_that_no_plan_has_read_outlasts_the_next_recovery`, in `crates/cli/tests/cluster/recovery/late_disks.rs`.
