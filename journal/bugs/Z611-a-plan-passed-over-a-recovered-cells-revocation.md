# A plan passed over a recovered cell's revocation

Status: fixed
Found by: a tester of the operator's fixes

**How it showed.** A cell was planned from old logs in an old directory, while another cell enforced a revocation that both lacked. If that other cell had been recovered, the plan exited 0, and the successor acked
the revoked machine's write. The fix of [K104](K104-a-revocation-missed-a-cell-that-old-tools-moved-to.md) missed these two routes, and did not bring them. Release 0.7 has them too.

**Cause.** The check took all that was on file for the other cell as meant for it alone, though a recovery also files what it learns from the logs. And it took a review only from the identity that the
directory had, so a cell that had been recovered elsewhere counted as silent.

**Fix.** An order is excused only if it is on file for that cell, and a note shows that it was given to a cell other than the planned one. A review counts from any identity of the cell's lineage
that the directory does not know to be replaced, as in `status`.

**Rejected.** An error for a cell that claims a majority and signs no review would let one host hold up another cell's recovery.

**Tests.** `so_it_does_if_the_directory_learned_of_it_only_by_recovering_that_cell` and the next, in `crates/cli/tests/cluster/recovery/copies/late_revocations.rs`.

**Cost.** Tools up to 0.5 wrote no notes, so a floor that they gave to one cell alone needs `--other-cells-differ`.

**What its tester tried.** Both routes of the first script pass. Ordinary recoveries after a power cut went through twice running, for one cell and for two in either order, also with revocations given to both cells, to one alone, and before the second was founded.
