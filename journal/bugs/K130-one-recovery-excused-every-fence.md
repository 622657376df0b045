# In the simulator, one recovery excused every wrongful fence and unbootable volume

Status: fixed

Found by: a reading of the checkers.

**How it showed.** No seed with a recovery, a lost majority or a destroyed volume could fail on either.

**Cause.** The excuses were for the whole run.

**Fix.** A fence is excused only if a cell of that volume was being recovered between that instance's launch and the answer. Other owners must be served in the calm. A volume may stay down only if it was to be destroyed, or its cell is lost.

**Cost.** None.

**Tests.** `a_recovery_excuses_only_the_fencing_of_its_own_cells_earlier_owners` in `lab/sim/src/tests/excuses.rs`, and `only_its_own_destruction_excuses_a_volume_that_does_not_boot` in `lab/sim/src/tests/excuses.rs`.
