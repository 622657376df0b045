# After a merge without `--trust`, a volume moved to a cell that a revocation could miss

Status: fixed
Found by: a tester of the fixes

**How it showed.** `cell install` was cut off before it told any cell. A colleague merged a host's copy, and moved a volume to the new cell. A revocation from an
older directory exited 0, and the machine claimed that volume.

**Cause.** K12 let a move pass if neither cell had a record of the other and no `elders.json` listed one, as with cells of an earlier release. K13 then passed over
the new cell, since it held a volume.

**Fix.** The exception is gone. Outside `dev`, every move needs the old cell's record of the new one.

**Rejected, on paper.** Keeping the exception below level 4. A new cell can have nodes of 0.3, and an old directory misses a cell of 0.3 just the same.

**Test.** `cells_that_know_nothing_of_each_other_move_volumes_once_told_even_in_their_upgrade` in `crates/cli/tests/cluster/upgrade/two_cells.rs`. The test of a cell
of 0.2 there now takes the same step.

**Cost.** Cells of an earlier release need one `cell install`, with the main signing key, before the new tools move a volume. The error names it, and it works
at any level.
