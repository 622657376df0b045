# A volume moved to a cell that a third did not know

Status: fixed

**How it showed.** Finding 12 of [the model of many cells](../many-cells-model.md). An install told the first cell of the third, and could not reach
the second. A volume moved from the first to the third, and the first was lost. A directory from before the founding then revoked a machine in the second
cell alone, and exited 0. The third served that machine.

**Cause.** A move asked only whether its source had the destination on record.

**Fix.** Before a cell gets its first volume by a move, every other cell must sign that it has that cell on record. `--new` already asked for this.

**Cost.** A cell that is down holds up the first move to an empty cell, until it is back or given up. Passing over it would have left the bug as it was,
since an install misses just those cells that are down. Later moves ask no third cell. So a cell that release 0.4's tools gave a volume is not checked.

**Test.** `a_volume_moves_to_a_new_cell_only_once_every_other_knows_of_that`.
