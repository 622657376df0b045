# A volume from a cell that was given up got a second, empty life

Status: fixed

Found by: a tester of the fixes to names and orders

**How it showed.** A volume was created in a second cell and moved away, and that cell was given up, either under 0.3 or before a third was
added. A directory that had never known the second cell signed the name with `--new`, and it booted empty beside the first volume.

**Cause.** Cells were told only of the cells that served, so nothing showed that birthplace to the search of A16.

**Fix.** Each cell is told of every birthplace that the directory or any other cell knows, and no name is entered until it has been. A
new cell is told at its installation, even while another is down.

**Test.** `a_cell_learns_of_a_birthplace_that_was_given_up_before_it_was_founded`, in `recovery/copies/births.rs`.

**Cost.** Rules in the directory whose cell the config lacks need a `gone-` file. The cells learn of what 0.3 gave up only from a
directory that has its rules, so the upgrade's `cell install` must run in the newest one.
