# With a node down, `recover` went on from the lossy successor that it had just refused

Status: fixed
Found by: the tester of the fixes to recovery

**How it showed.** `recover` refused a successor that lacked a deletion. The node with the true log died, and the next run went on with no flag.

**Cause.** Missing offers were taken to mean that nothing outdid the successor.

**Fix.** The objection is kept on file. If the successor's plan had a gap, `recover` also waits for each seat that is not named. See [the design](../late-logs.md#a-successor-that-was-not-activated).

**What failed.** The first fix only kept its verdict, so a first run with the nodes down still went on.

**Tests.** `a_refused_successor_stays_refused_while_the_nodes_are_down`, `a_first_run_with_the_nodes_down_does_not_go_on_from_a_confirmed_successor` and
`a_merge_takes_an_objection`, in `crates/cli/tests/cluster/recovery/late_logs.rs`.

**Cost.** Such a recovery takes one more start of the recovery nodes.

**What its tester tried.** Its scripts pass. An empty disk, and the loss of the one good seat, found X281 and X280.
