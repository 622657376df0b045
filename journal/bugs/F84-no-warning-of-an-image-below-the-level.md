# Nothing warned of a node image that is too old for the cell's level

Status: fixed
Found by: a tester of the fixes to the node and the platform

**How it showed.** A machine's image and manifest went back to 0.3 in a cell of level 4. `status` named no obstacle, and the node
did not return after a restart.

**Cause.** The restart check knew nothing of an image's level.

**Fix.** An image carries a mark of its level. The check looks for it in any image other than the running one, and takes one with
no mark for level 3. Running the image to ask was not built, since only the platform may run it.

**Test.** `a_node_image_that_cannot_read_the_cells_level_is_an_obstacle_to_a_restart` in
`crates/cli/tests/cluster/upgrade/rolling.rs`.

**Cost.** While another image is in place, the supervisor asks its node's status four times a second. An image of 0.2 in a cell
of level 3 is not told from one of 0.3.
