# `cell give-up` forgot a withdrawal

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** A revocation was withdrawn in a cell, which was later given up. The next cell was founded with it.

**Cause.** Later cells inherit a given-up cell's floors, but its notes of withdrawals were set aside.

**Fix.** The notes stay with the floors, and the check reads those of every cell that has a folder. A merge makes it too, before it takes a floor of a given-up cell.
The first fix refused the give-up until the operator had chosen, which needlessly held up the end of a lost cell.

**Tests.** `a_new_cell_waits_at_a_revocation_that_was_withdrawn_in_a_given_up_one` and `no_merge_takes_a_revocation_that_was_withdrawn_in_a_given_up_cell`.

**Cost.** None.

**What the tester of that work tried, before any later mending.** A give-up stops at a withdrawal that was merged in. A second workstation that merges only after the first one's give-up still founds the next cell with the revocation (X291).

**Since then.** See [the redesign of these notes](../pending-floors.md).
