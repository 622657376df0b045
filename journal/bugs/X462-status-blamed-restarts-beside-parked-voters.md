# `status` said that a majority had restarted, beside parked voters

Status: partly fixed
Found by: the tester of the fixes to nodes

**How it showed.** Most voters were parked with no node running, and the other machines had rebooted. Release 0.5 has it, and our return to P187 brought it back.

**Cause.** The proviso left out parked voters, and the count goes by the voters that the cell was defined with.

**Fix.** The proviso now names parked voters. An `order voters` that lowers the number first leaves the file `shrunk` in the cell's folder, and `status` then allows for the smallest majority. A trusted merge takes that file.

**Test.** `a_cell_that_has_shrunk_is_not_said_to_have_restarted_beside_parked_voters`, in `crates/cli/tests/cluster/parking/mod.rs`.

**Cost.** The file stays if the cell grows again. `condition` is then `no_majority` in place of `majority_restarted` while two seats refuse connections.

**What is left.** A mesh directory that lacks the file, as after an order by 0.5's tools, can still give `majority_restarted`. No node that answers knows better, and no recovery is named.
`known_issue_nor_by_a_mesh_directory_that_missed_the_shrinking` is expected to fail.
