# A move that named a retired volume failed for ever

Status: fixed

Found by: a tester of the operator tools

**How it showed.** Volumes went through three cells, and one was retired in the last. Each move back to the first exited 1.

**Cause.** [The new check at the end of a move](B08-a-move-succeeds-with-the-volume-elsewhere.md). The first cell keeps its
redirect when it is sent the tombstone, and the check took any redirect for a failure. No release had this.

**Fix.** A redirect that leads to a tombstone passes.

**Test.** `a_move_may_name_a_volume_that_was_retired_two_cells_further_on`.

**Cost.** None.

**Seen to fail.** With every redirect taken for a failure.
