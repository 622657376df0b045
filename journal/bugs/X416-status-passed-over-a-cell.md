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

**What failed.** The first version also counted a cell that only the config leaves out. The tester of nodes saw that this broke the recorded check,
which watches each cell through a config of its own.

**What its tester tried.** Its script passes. `--cell` still works in an old directory, and after a give-up `status --wait` passes there and
on a machine.
