# A move to a cell of 0.2, by a new key, took the volume out of service

Status: fixed

Found by: the review of release 0.3, by trying the upgrade

**How it showed.** The old cell gave the volume away, the new one could not check the key, and both were healthy.

**Cause.** The tool compared only floors, and did not ask the new cell at all if the old one had none.

**Fix.** It always asks. It refuses if the key names a mesh and the cell is below level 3, or if the cell has retired the
key. A cell whose charter is from before 0.3 must answer before such a key moves anything to it.

**Test.** `a_cell_of_0_2_says_that_it_lists_no_orders_and_is_sent_no_move_that_it_cannot_check`.

**Cost.** One more request for each order, and two seconds if the new cell is silent.
