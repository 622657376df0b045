# A revocation that was submitted anew still stopped another cell's recovery

Status: fixed
Found by: the second tester of `--new` and of pending floors

**How it showed.** It was called withdrawn. It came with X453's fix.

**Cause.** The note of a submission did not say that it was for every cell.

**Fix.** It does.

**Test.** `a_revocation_that_is_submitted_anew_is_wanted_in_every_cell`.

**Cost.** None.
