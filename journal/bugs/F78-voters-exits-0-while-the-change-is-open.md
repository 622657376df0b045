# `order voters` and `order remove-seat` could exit 0 while the change was open

Status: fixed

Found by: a lead from testers, confirmed by reading

**How it showed.** In joint consensus the view already counts the new voters, and shows no holder for an outgoing seat.
Stopping the old voters then could close the cell.

**Cause.** The wait did not look at `swap_is_open`.

**Fix.** Both commands wait until no change of voters is open.

**Tests.** `a_change_of_voters_is_not_done_while_the_old_ones_are_needed` in `crates/ops/src/order_checks.rs`.

**Cost.** They also wait for an unrelated change that is open.
