# The next recovery deletes the evidence

Status: fixed
Found by: a tester of the operator's fixes

**How it shows.** A recovery with `--accept-damage` lost a write that only an absent disk had. The disk came back, and its node kept the log. The next plain recovery deleted it, though no plan had read it.
Keeping such a log is [new in 0.8](../signs-of-life.md#losses-that-stay-and-why), and that work left this gap. Release 0.7 deleted it at once.

**Cause.** `sources_of_a_partial_plan` knows only the newest plan, and `forget_predecessors` applies its answer to every earlier identity.

**Fix.** A plan judges only the logs of the identity that it was made from, and of later ones that were abandoned. A log of an identity that an earlier recovery replaced stays: if that plan had read it, its node would have deleted it then,
unless the disk was away throughout. That needs no mark, and covers a disk that first returns after two recoveries.

**Test.** `a_log_that_no_plan_has_read_outlasts_the_next_recovery`, in `crates/cli/tests/cluster/recovery/late_disks.rs`.

**Cost.** Such a log stays until the operator deletes it. So does that of a disk which missed a whole identity, though it may prove nothing.

**What its tester tried.** Its script passes, and reading the change showed no other route.
