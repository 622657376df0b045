# A lone cell's pending revocation never reached a cell that was merged in

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** A directory knew one cell of two, and its revocation timed out. After a merge, `order reconcile` exited 0, and the second cell served the machine.

**Cause.** With one cell, a pending revocation is filed only under that cell, so that a mistake leaves one file to delete.

**Fix.** Its file is now marked as being for every cell before it is sent. The first fix had the merge make up for that, and missed [X290](X290-a-lone-cells-floor-missed-a-merged-cell.md).

**Test.** `a_lone_cells_revocation_reaches_a_cell_that_is_merged_in_later`, in `crates/cli/tests/cluster/recovery/copies/late_revocations.rs`.

**Cost.** One empty file for each such order.

**What the tester of that work tried, before any later mending.** `signer-floor --all-cells` still misses the merged cell, and so does a revocation after a merge without `--trust` (X290).

**Since then.** See [the redesign of these notes](../pending-floors.md). It also covers an order of 0.5's tools: `a_revocation_that_release_0_5_left_pending_reaches_a_cell_that_is_merged_in`.

**What the tester of the latest fix tried, before any later mending.** Its script passes, and a revocation that the real 0.5 left pending reaches the second cell in both directions of a merge. In one direction the merge's question names one cell, though it files the order for all (X452).
