# A slow cell deposed live owners

Status: fixed
Found by: the same boots as [Z320](Z320-stores-drowned-a-slow-cell-in-reads.md)

**Cause.** An owner stops its beats when the mesh leaves it unanswered for a second. A store took any answer to its own reading as proof that the mesh served, however late that came, and then gave the owner half a second.
In a cell whose answers took seconds, no owner could meet that. A store could not tell such an owner from a dead one.

**Fix.** That owner now sends `Waiting` in place of its beats. While it does, a store gives it four times as long as the store's own reading took, and at most 20 s. A dead owner gets no more time than before.

**Cost.** An owner that is cut off from the mesh alone keeps its volume that much longer, if the cell is slow or has just been down.

**Test.** `a_slow_cell_makes_no_epoch_vacant`, and the simulator's `a_slow_mesh_that_answers_the_owner_after_the_stores_starts_no_takeover`
