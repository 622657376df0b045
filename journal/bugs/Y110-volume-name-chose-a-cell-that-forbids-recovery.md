# `volume name` chose a cell that forbids recovery

Status: fixed
Found by: a reader of the code

**How it showed.** A volume so came, unannounced, to a cell whose loss of a majority would end it.

**Cause.** It went by the cells' loads alone.

**Fix.** Such a cell is left out, with a note, unless `--cell` names it or every cell is so.

**Test.** `no_plan_changes_a_volumes_rule_of_recovery_unless_the_cell_is_named`.

**Cost.** If the other cells are full or down, the command fails until that cell is named.
