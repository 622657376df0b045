# `status` said that a majority had restarted, beside parked voters

Status: fixed, unless a firewall hides the keepers
Found by: the tester of the fixes to nodes

**How it showed.** Most voters were parked with no node running, and the other machines had rebooted. Release 0.5 has it, and our return to P187 brought it back.

**Cause.** The proviso left out parked voters, and the count goes by the voters that the cell was defined with.

**Fix.** The proviso now names parked voters. An `order voters` that lowers the number first leaves the file `shrunk` in the cell's folder, and `status` then allows for the smallest majority. A trusted merge takes that file.

**Test.** `a_cell_that_has_shrunk_is_not_said_to_have_restarted_beside_parked_voters`, in `crates/cli/tests/cluster/parking/mod.rs`.

**Cost.** The file stays if the cell grows again. `condition` is then `no_majority` in place of `majority_restarted` while two seats refuse connections.

**A directory that lacks the file** still gave `majority_restarted` in 0.7, since no node that answers knows better. The keepers do, and now [show that they hold a member](../signs-of-life.md).
Beside such a seat `status` allows for the smallest majority, and says to start the parked seats' nodes. The expected failure became `nor_by_a_mesh_directory_that_missed_the_shrinking`.

Always allowing for the smallest majority had been tried in 0.6, and hid a real restart of three voters beside two dead ones ([F81](F81-status-misses-a-restarted-majority.md)).

**What the tester of its fix in 0.8 tried.** `status` named the parked seats, and starting their nodes resumed the cell. Z610 hides them from it too.
