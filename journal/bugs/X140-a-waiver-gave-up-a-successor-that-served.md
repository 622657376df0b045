# `recover --waiver` gave up a successor that had served

Status: fixed
Found by: the tester of the fixes to recovery

**How it showed.** A colleague activated a successor from another directory, and it acked a deletion. After a power cut, a waiver planned from the old identity, and the deleted key signed again.

**Cause.** X40's fix took a majority of old logs for proof that the successor never served. Seats that were left out keep theirs.

**Fix.** The successor's own logs are read, and it is given up only if they are sound and show no activation. See [logs that turn up late](../late-logs.md).

**Test.** `a_waiver_does_not_give_up_a_successor_that_has_served`, in `crates/cli/tests/cluster/recovery/late_logs.rs`.

**Cost.** Giving a successor up under a waiver takes two more starts of the recovery nodes.

That fix has since been [replaced by one rule](../late-logs.md#a-successor-that-was-not-activated), which a model checks.
