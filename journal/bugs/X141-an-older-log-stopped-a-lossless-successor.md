# A returned seat's older log was said to hold more than a lossless successor

Status: fixed
Found by: the tester of the fixes to recovery

**How it showed.** A recovery left out a seat that had died early, and lost its power before the activation. With that seat back, `recover` went on only with `--accept-damage`.

**Cause.** X46's fix compared the hashes of tips, so any log that the plan had not read counted as more.

**Fix.** The successor stands if the logs that it was planned from are still an intact majority, and no other saw more committed.

**Test.** `an_older_log_that_returns_does_not_stop_a_successor_that_lacks_nothing`, in `crates/cli/tests/cluster/recovery/late_logs.rs`.

**Cost.** While too few of those logs are on offer, `recover` cannot tell, and still stops.

That fix has since been [replaced by one rule](../late-logs.md#a-successor-that-was-not-activated), which a model checks.
