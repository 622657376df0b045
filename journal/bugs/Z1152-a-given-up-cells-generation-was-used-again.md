# A given-up cell's generation was used again

Status: fixed
Found by: a tester of the fix of [Z1071](Z1071-a-move-back-made-an-old-export-pass-for-new.md)

**How it showed.** It is Z1071 with a third cell, which had been recovered before two zones' hosts went away, and was given up meanwhile. The next recovery took generation 1 again, which their old exports listed.
The old manifest booted, and a deleted key was back. Release 0.7 has it too.

**Cause.** A plan took one above the charters of the cells in the config. That left out a given-up cell, and one whose `charter.json` was damaged.

**Fix.** It counts every cell that has a folder, and the charters that `cell give-up` set aside (`records/generations.rs`). Where the current charter cannot be read, it counts those kept for each generation.
Only charters whose signatures hold count, so a damaged file cannot use the generations up.

**Test.** `a_given_up_cells_generation_is_not_used_again` and `the_generation_of_a_damaged_charter_is_not_used_again`.

**Cost.** A plan reads a few more files.

**Not built.** Exporting a given-up cell's generation. That would spare moved volumes the wait for a third zone, but it makes stores trust more, and safety does not need it.

**What its tester tried.** Its script passed, and so did one with a damaged charter in place of the given-up cell. The loss remains on a second workstation that merges only after the cell was given up (Z1191).
