# A rebalance ignored a later cordon or floor

Status: fixed
Found by: the tester of volumes and several cells

**How it showed.** During a slow rebalance, its new cell was drained with exit 0, and then got six more volumes. After a floor rose there, running programs were moved under it, and stopped.

**Cause.** The plan was checked once, and its orders were signed unchecked.

**Fix.** Both cells are reviewed before each order, for the cordon, the floors and the room. `order move` had the same gap for floors that rose after its question, and now stops. A drain fails if its cell was uncordoned meanwhile.

**Test.** The first three in `crates/cli/tests/cluster/placement/late_changes.rs`.

**Cost.** Two more reviews for each order of up to 512 volumes. The effect on the rate was not measured.

**Rejected, on paper.** Having the new cell refuse the import. The volumes have left by then, and would be out of service. So one order that was signed before the change can still arrive.

**What its tester tried.** The first script passes, and `order move` stops for a floor that rises during its question. `order submit` does not (X86). Drains, rebalances and moves for 100 seconds, while leaders were killed and paused, lost none of 643 acked writes. That has since been fixed.
