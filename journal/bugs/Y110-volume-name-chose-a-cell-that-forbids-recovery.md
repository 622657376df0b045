# `volume name` chose a cell that forbids recovery

Status: fixed
Found by: a reader of the code

**How it showed.** A volume so came, unannounced, to a cell whose loss of a majority would end it.

**Cause.** It went by the cells' loads alone.

**Fix.** Such a cell is left out, with a note, unless `--cell` names it or every cell is so.

**Test.** `no_plan_changes_a_volumes_rule_of_recovery_unless_the_cell_is_named`.

**Cost.** If the other cells are full or down, the command fails until that cell is named.

**What the tester of the latest fix tried, before any later mending.** The cell that forbids recovery was not chosen, even with the other cordoned or down. `--cell` chooses it.
