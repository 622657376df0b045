# A request could not be repeated across a lone cell's upgrade

Status: fixed
Found by: the tester of the fixes of SQL, names and the gate

**How it showed.** A job entered its name at level 7, failed later, and was refused after the upgrade. So was the retry of one that was killed just after its order. The fix of N03 caused both.

**Cause.** An order leaves a record with no ticket.

**Fix.** If the register has the name under this request, the retry puts its ticket on that record with a `Take`. The killed job is still refused while the cell is at level 7, and the error now says why. Nothing there shows whose order it was, and a note of it would bring back the mechanism that had four bugs.

**Test.** `a_lone_cell_of_0_7_gives_each_name_to_one_command_before_and_after_its_upgrade`

**Cost.** Two more commits, for such a retry.

**What its tester tried.** The retry after the upgrade passes. The killed job's retry in a cell of 0.7 is still refused, now with the true reason, so the first script still exits 1.
