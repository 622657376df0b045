# `status` called a mesh healthy, and passed over a cell that its directory lacked

Status: fixed

Found by: the third tester of the operator's tools. It is in release 0.5.

**How it showed.** In a copy of the mesh directory from before a second cell, `status --wait` exited 0 while that cell was dead. `cell
rebalance` left such a cell out in silence.

**Cause.** Neither command compared the cells that its cells have on record with the directory's.

**Fix.** `status::of_mesh` is the only way to a mesh's status, and makes that check unless one cell is named. A node's view only prompts it:
the cell's signed review decides. A rebalance with no `--among` makes it too.

**Test.** `a_directory_from_before_a_cell_calls_the_mesh_neither_healthy_nor_balanced`.

**Cost.** The field `incomplete`. A monitor with an old directory must merge, or name its cell.
