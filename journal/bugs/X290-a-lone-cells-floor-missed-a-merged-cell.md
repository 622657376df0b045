# A lone cell's pending floor for all cells never reached one that was merged in

Status: fixed
Found by: the tester of the fixes to cells

**How it showed.** As in X253, but with `signer-floor --all-cells`, or with a merge that was not trusted.

**Cause.** X253's first fix had the merge guess what the order had meant.

**Fix.** That guess is gone. The order's file is marked as being for every cell before it is sent, and the mark counts only while that file is there.
A second file was tried first. An operator who deleted only the first, as before, then still had the mistake carried out.

**Test.** `a_lone_cells_revocation_reaches_a_cell_that_is_merged_in_later`.

**Since then.** See [the redesign of these notes](../pending-floors.md).
