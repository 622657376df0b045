# `machine enrol` refused a withdrawn floor that 0.5 had given again

Status: fixed
Found by: the tester of the redesign of `--new` and of pending floors

**How it showed.** It exited 1 in a mesh of one cell. It came with the redesign of pending floors, and is in no release.

**Cause.** That release writes no note.

**Fix.** For a lone cell, the folder `floors` again shows that it is enforced.

**Test.** `a_machine_gets_a_withdrawn_floor_that_release_0_5_has_given_again`.

**Cost.** With several cells, or if an unmerged directory gave it, the order must be given once more, as the error says.
