# A merge asked about one cell, and filed a revocation for all

Status: fixed
Found by: the tester of the redesign of `--new` and of pending floors

**How it showed.** The next recovery of another cell revoked the machine. It came with the redesign of pending floors, and is in no release.

**Cause.** The question did not look at the file's scope.

**Fix.** It says so, and is asked whenever the scope is new.

**Test.** `a_revocation_that_release_0_5_left_pending_reaches_a_cell_that_is_merged_in`.

**Cost.** None.
