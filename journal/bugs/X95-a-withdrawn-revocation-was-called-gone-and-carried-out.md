# A withdrawn revocation was called gone, and a recovery carried it out

Status: fixed
Found by: the tester of the fixes to recovery

**How it showed.** A recovery carried out a withdrawn revocation that another cell had, or that had been given twice. In the first case the withdrawal had said that it was no longer pending. A withdrawal that was signed offline did nothing to the floor.

**Cause.** A withdrawal reached a floor only through the one order that had asked for it, and only in the cell's own file.

**Fix.** That of X94. No command says that a floor is gone. The question also follows the floor through a merge, and to a new cell.

**What remains.** With `offline`, the tester's script runs `order reconcile --yes` after the withdrawal, and still reports the revocation. That is a new order, of which the withdrawal warns. X94's script takes the same steps and needs the opposite result.

**Tests.** `after_any_withdrawal_a_recovery_waits_for_the_operators_choice` and the test after it, in `crates/cli/tests/cluster/recovery/spent_orders.rs`,
and `a_new_cell_waits_for_the_operators_choice_after_a_withdrawal`, in `crates/cli/tests/cluster/recovery/copies/late_revocations.rs`.

**Cost.** See X94. Merging a copy that still has the note raises the question again.
