# `bench` exited 0 when a node crashed by itself

Status: fixed

Found by: a reading of the checkers.

**How it showed.** The crash was only a figure in the report.

**Cause.** That figure also counted the panics that a workload asks for.

**Fix.** It leaves those out, and any other crash fails the run.

**Cost.** None.

**Rejected.** Having the history checker stop taking a failed boot for a rival. A boot may rightly claim and then fail, and a history does not say why it failed. That checker still knows only keys and values.

**Tests.** `a_node_that_has_crashed_by_itself_fails_the_run` in `lab/bench/src/report.rs`, and `a_panic_that_a_fault_has_asked_for_is_no_crash` in `crates/cli/tests/cluster/bench/node_faults.rs`.
