# Floors that came by a merge or a recovery had no second copy

Status: fixed
Found by: a tester of the fixes

**How it showed.** The only cell enforced a revocation that had been given from another directory and merged, or that a recovery had carried
out. The cell was lost and its whole directory deleted. The next cell served the revoked machine.

**Cause.** K30 wrote the mesh directory's own `floors/` only for an order's receipt, and in a merge only for floors of no present cell.

**Fix.** Receipts, plans and installs all record a cell's floors through `record_enforced`, which writes both places. A merge also takes
what the copy's own `floors/` has and ours lacks, within the limit of [L21](L21-a-host-made-a-pending-floor-last.md).

**Tests.** `merged_floors_outlive_the_directory_of_the_cell_that_enforced_them` and
`a_revocation_that_a_recovery_carried_out_outlives_the_cells_directory`, under `crates/cli/tests/cluster/recovery/`.

**Cost.** One more file for each such floor.

**Limits.** A copy that only release 0.3 wrote cannot tell enforced floors from pending ones. They are merged into the cell's `floors/`,
which the runbook keeps, and get their second copy at the next recovery.
That breaks no promise. Those floors are lost only if someone deletes the files that hold them, which the runbook and the tools' errors say to keep.
No tool survives the deletion of every copy, and the second one only forgives a slip.
