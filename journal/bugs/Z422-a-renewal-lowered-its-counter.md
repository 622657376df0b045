# After a recovery and a move, a renewal lowered the owner's counter

Status: fixed
Found by: a tester of the core

**How it showed.** A busy program was cut off while its cell was recovered and its volume moved. When it carried on, a saved write failed as not in doubt, 2,000 acked writes were reported as failed, or a read never returned.

**Cause.** A renewal assumed that its new epoch was above every counter that it had taken. That holds only if the claim jumps to a new generation, and [the move had forgotten it](Z421-a-move-forgot-a-recovery.md).
With more than a window of writes waiting, the owner's counter fell below its callers' tickets.

**Fix.** From level 8 the claim jumps in the new cell too, and the program carries on. Beside an older cell, a renewal whose epoch is not above its counters ends with `Recovered`, before it writes anything. An assertion keeps the counter from falling.

**Test.** `an_owner_whose_new_epoch_is_not_above_its_counters_ends`

**Cost.** Beside a cell below level 8, such a program exits and boots again.

**What its tester tried.** A tester read it. In recorded runs with recoveries and moves under load, no counter fell and every read fitted; a cell below level 8 was not tried.
