# A live volume could never boot again, once the cell that it had left was given up

Status: fixed

Found by: a tester of the operator's tools

**How it showed.** The register missed a move, since `order move` was interrupted or was given from another copy. The old cell was then
given up. The volume was live in the new one, but every command for it said "put its [[cell]] back", which did not help.

**Cause.** The tools follow a volume from the cell that the register names, and only that cell could correct the register. The same held
if the trail merely passed through the given-up cell.

**Fix.** Where a trail leads into a cell with a `gone-` file, every remaining cell is asked (`ops/src/volumes/heirs.rs`). The record with
the highest move number counts. If that is a redirect to a given-up cell, the volume is lost, and the copy that the sender kept stands for
nothing. Nor does a record that has never moved. Two live records are refused. No cell's state is changed: signing and orders only correct
the register, so the cells decide every boot as before.

At first, signing asked nothing about a volume that the register had in a remaining cell. If that had gone on through the given-up one, its
new manifest never booted. Now signing and `order move` ask the registered cell, and follow every redirect.

**Tests.** In `recovery/copies/births/given_up.rs`: `a_volume_whose_move_the_register_missed_outlives_the_cell_that_it_left` and
`a_volume_is_found_beyond_a_given_up_cell_that_the_register_never_saw_it_in`. `only_the_latest_move_stands_for_a_volume_and_never_against_another_cells_claim` has the stale records.
`signing_again_is_enough_however_many_moves_the_register_missed` has trails of two and three moves.

**Cost.** Every cell must answer, once, for each such volume, also for an order that is signed offline. Once a cell is given up, `order move`
and `manifest program` inspect each volume first. They pass over a cell that is down, after a wait, so signing still needs no cell.

**Not built.** Recording a move as soon as it is accepted. It narrows the window, and does nothing for another copy of the directory.
