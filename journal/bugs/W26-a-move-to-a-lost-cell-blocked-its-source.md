# A move to a lost cell kept its source from being drained or retired

Status: fixed
Found by: the tester of volumes and several cells

**How it showed.** A cell died during a rebalance, and was given up. `cell drain` and `cell retire` of the sender exited 3 for ever.

**Cause.** Three waits counted every open move.

**Fix.** They pass over moves to given-up cells.

**Test.** `a_move_to_a_lost_cell_does_not_keep_its_source_from_retiring`, in `crates/cli/tests/cluster/placement/giving_up.rs`.

**Cost.** None.

**Left.** The cell still counts those volumes as moving, so `TallyguardMoveStuck` goes on firing. Serving them again was rejected: they may have arrived and been written.

**What its tester tried.** The first scripts pass.
