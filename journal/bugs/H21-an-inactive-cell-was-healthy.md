# A cell that awaited its activation showed as healthy, and no alert fired

Status: fixed

Found by: a tester of the operator's tools

**Cause.** The gauge looked only at the voters.

**Fix.** `tallyguard_healthy` is 0 until the activation, so `TallyguardCellDegraded` fires.

**Test.** The end of `a_move_that_has_arrived_is_not_called_refused_while_its_new_cell_awaits_activation`, in `recovery/moves.rs`.

**Cost.** None.
