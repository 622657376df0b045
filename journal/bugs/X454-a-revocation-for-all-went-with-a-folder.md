# A pending revocation for all cells was lost with a given-up cell's folder

Status: fixed
Found by: the tester of the redesign of `--new` and of pending floors

**How it showed.** `status` fell silent once that was deleted. It came with the redesign of pending floors, and is in no release.

**Cause.** Its only file was there.

**Fix.** `cell give-up` copies such files to `every-cell/floors`.

**Test.** `a_revocation_for_every_cell_outlives_the_folder_of_a_given_up_one`.

**Cost.** None.
