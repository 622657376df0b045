# With a node down, `recover` went on from the lossy successor that it had just refused

Status: fixed
Found by: the tester of the fixes to recovery

**How it showed.** `recover` refused a successor that lacked a deletion. The node with the true log died, and the next run went on with no flag.

**Cause.** Missing offers were taken to mean that nothing outdid the successor.

**Fix.** The refusal is kept in `outdone-ID.json`, and an objection to the successor's plan counts as one.

**Test.** `a_refused_successor_stays_refused_while_the_nodes_are_down`, in `crates/cli/tests/cluster/recovery/late_logs.rs`.

**Cost.** One more file until the recovery ends. A log that `recover` has never been offered still stops nothing.
