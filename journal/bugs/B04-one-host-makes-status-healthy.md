# One host made `status` call a degraded cell healthy

Status: fixed
Found by: the review of release 0.3, by reading

**How it showed.** With one voter of five dead, a follower's host raised the term in its node's status and edited the
view. `status --wait` exited 0 and granted two more failures.

**Cause.** The node with the highest unsigned term spoke for the cell. Three alerts trusted whoever claimed to lead.

**Fix.** Health and the margin are at most what a majority grants. A term counts only if most nodes have reached it. One
node's claim that the cell is open, or superseded, does not stand against all the others. The alerts also look at the
median of the nodes, and the manual says that a host can forge its own node's answer.

**Tests.** `one_host_makes_no_cell_look_healthy` and `one_host_makes_no_closed_cell_look_open_or_superseded` in
`crates/ops/src/status/tests.rs`, and the test of the alerts that B3 names.

**Cost.** None. A host can still make a cell look worse than it is, as it could by stopping its node.
