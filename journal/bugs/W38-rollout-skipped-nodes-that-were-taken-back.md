# A resumed `rollout` skipped nodes that had been taken back to the old release

Status: fixed
Found by: the tester of symptoms that users of similar systems report

**How it showed.** Two upgraded nodes were taken back after a hook had failed. The same command then exited 0, and left them so.

**Cause.** It believed its own empty files.

**Fix.** [A note names a launch](../judging-a-rollout.md), and counts only while the cell shows it. Every cell is asked again before the exit.

**Test.** `a_node_that_restarts_after_its_cell_is_done_stops_the_rollout_and_is_done_again`, in `crates/cli/tests/cluster/placement/rolling.rs`.

**Cost.** A node that restarted for another reason gets its hook again. So does each seat of a rollout that tools of 0.5 began.
