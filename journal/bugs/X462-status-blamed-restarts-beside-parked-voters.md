# `status` said that a majority had restarted, beside parked voters

Status: partly fixed
Found by: the tester of the fixes to nodes

**How it showed.** Most voters were parked with no node running, and the other machines had rebooted. Release 0.5 has it, and our return to P187 brought it back.

**Cause.** The proviso left out parked voters, and the count goes by the voters that the cell was defined with.

**Fix.** The proviso now names parked voters. After `order voters` has lowered the number, `condition` can still be `majority_restarted`. No node that answers knows better, and no recovery is named.

**Test.** `known_issue_a_cell_that_has_shrunk_is_not_said_to_have_restarted_beside_parked_voters`, in `crates/cli/tests/cluster/parking/mod.rs`, is expected to fail.

**Cost.** None.

**Undone.** 009c38f8 has a fix and its test. It was taken out of release 0.6, since no tester had tried it.
