# A move to a lost cell kept its source from being drained or retired

Status: fixed
Found by: the tester of volumes and several cells

**How it showed.** A cell died during a rebalance, and was given up. `cell drain` and `cell retire` of the sender exited 3 for ever.

**Cause.** Three waits counted every open move.

**Fix.** They pass over moves to given-up cells.

**Test.** `a_move_to_a_lost_cell_does_not_keep_its_source_from_retiring`, in `crates/cli/tests/cluster/placement/giving_up.rs`.

**Cost.** None.

**The alert.** The cell still counted those volumes as moving, so `TallyguardMoveStuck` fired for ever. `order resend-all` now gives the order `EndMovesTo`, of level 6, for a given-up cell.
It drops the open batches and keeps the redirects. Serving the volumes again was rejected: they may have arrived and been written.
The tests are `a_move_to_a_lost_cell_can_be_ended_and_its_volume_stays_out_of_service` and `a_move_that_is_ended_keeps_its_redirect_and_can_still_be_sent`.

**What its tester tried.** The first scripts pass.

**What the tester of that work tried, before any later mending.** An ended move stayed ended through a recovery of its source, and its volume could not be moved elsewhere or booted on an empty disk. When the "lost" cell came back, `resend --delivered` restored it there. 0.5's `order list` still worked.
