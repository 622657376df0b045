# After one plain draft, a waiver went on from the lossy successor again

Status: fixed
Found by: the tester of the fixes to recovery

**How it showed.** X40's loss came back if plain `recover` was run before `--waiver` was added.

**Cause.** The first fix of X40 weighed whichever plan was on file, and the draft had replaced the successor's.

**Fix.** The successor is weighed by its own charter. See [logs that turn up late](../late-logs.md).

**Test.** `a_waiver_does_not_go_on_from_an_abandoned_successor_that_lacks_writes`, in `crates/cli/tests/cluster/recovery/late_logs.rs`.

**Cost.** None beyond X40's.

That fix has since been [replaced by one rule](../late-logs.md#a-successor-that-was-not-activated), which a model checks.
