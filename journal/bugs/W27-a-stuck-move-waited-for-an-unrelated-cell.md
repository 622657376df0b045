# A stuck move waited for an unrelated cell

Status: fixed
Found by: the tester of volumes and several cells

**How it showed.** `order move` was run again to finish a move, while a third cell was down. It exited 3, and the volume stayed out of service.

**Cause.** It asked every cell in the config's order, and failed at the first silent one.

**Fix.** It asks first the cells that the register names, and no other once the volumes have arrived.

**Test.** `a_stuck_move_is_finished_while_an_unrelated_cell_is_down`, in `crates/cli/tests/cluster/placement/dead_cells.rs`.

**Cost.** One more inspection of each volume after a resend.

**What its tester tried.** The first scripts pass.
