# The manual's upgrade loops stopped at the first spare

Status: fixed
Found by: the second check of the promises

**Cause.** `order permit` exits 1 for a seat that holds no voter, and the loops ended at any failure.

**Fix.** They go on past that one refusal.

**Test.** `the_loops_that_upgrade_nodes_go_on_past_a_spare` in `crates/cli/tests/cluster/runbooks.rs`.

**Cost.** None.
