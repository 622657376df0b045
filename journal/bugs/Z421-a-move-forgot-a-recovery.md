# A move forgot a recovery

Status: fixed. The counters need the new cell to be at level 8.
Found by: a tester of the core, and a tester of the guards around three copies

**How it showed.** A recovery lost writes, and the volume was moved before its next boot. An acked counter was then acked again, for another write. A volume with three copies that the recovery
had put back to before its first claim booted empty, beside two frozen zones.

**Cause.** Both signs of a recovery stayed behind in the old cell. The new cell took only the generation of the record's counter, which no claim had raised yet. And a record that was never claimed has lost no owner.

**Fix.** From level 8, a cell that takes a live volume rises to its sender's generation, which the batch already proves. A boot treats a record that has moved and was never claimed as recovered.

**The same mistake elsewhere.** A cell that an arrival has raised can itself be recovered from logs that are older than the arrival. Its successor then got the generation that it had already used.
So a plan now takes a generation above that of every cell in the mesh directory.

**What was not done.** A mark in the record would be exact, but changes every program's frames. A cell below level 8 must go on as its older nodes do, so finish an upgrade before moving volumes out of a recovered cell.

**Test.** `the_first_claim_after_a_recovery_jumps_in_whichever_cell_of_level_8_the_volume_has_reached`, `a_record_that_has_moved_and_was_never_claimed_may_have_been_recovered`,
and on real processes `a_volume_that_leaves_after_a_recovery_uses_no_lost_counter_again` and `a_successor_has_a_generation_that_no_other_cell_can_have_passed_on`.

**Cost.** A volume that is moved before its first boot waits for every store of two zones at that boot. Generations are used up by the whole mesh, and no longer by each cell. There are 65,535.

**What its tester tried.** A tester recovered two cells at once, with their steps in three orders, and each finished. No volume that had lost writes served after a move, in 102 recorded checks.
