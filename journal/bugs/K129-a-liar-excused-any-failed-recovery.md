# In the simulator, a lying disk excused any failure of a recovery

Status: fixed

Found by: a reading of the checkers.

**How it showed.** The checks of homes and reboots were then skipped for every cell.

**Cause.** The excuse was for the whole run.

**Fix.** Only the setbacks that a liar can cause are excused. The volumes that have never been in the lost cell must still be served and boot, and none may be live in two cells.

**Cost.** Moves are not awaited in such a run, since they may be to the lost cell.

**Tests.** `a_lost_cell_leaves_the_other_cells_volumes_to_be_checked` in `lab/sim/src/tests/excuses.rs`.
