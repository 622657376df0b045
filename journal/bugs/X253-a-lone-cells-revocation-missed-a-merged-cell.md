# A lone cell's pending revocation never reached a cell that was merged in

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** A directory knew one cell of two, and its revocation timed out. After a merge, `order reconcile` exited 0, and the second cell served the machine.

**Cause.** With one cell, a pending revocation is filed only under that cell, so that a mistake leaves one file to delete.

**Fix.** A trusted merge of a directory of one cell with one that has more, in either direction, makes the lone cell's revocations pending for every cell.
Always writing the second file was rejected: an operator who deletes the one file, as before, would still have the mistake carried out.

**Test.** `a_lone_cells_revocation_reaches_a_cell_that_is_merged_in_later`, in `crates/cli/tests/cluster/recovery/copies/late_revocations.rs`.

**Cost.** That includes a revocation that named the only cell with `--cell`.
