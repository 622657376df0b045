# A merge asked about a revocation that the charter proves

Status: fixed
Found by: the second tester of `--new` and of pending floors

**How it showed.** With no terminal it exited 2. It came with X452's fix.

**Cause.** The check of the charter was left out for a file for all cells.

**Fix.** It holds for both kinds.

**Test.** `a_merge_asks_about_no_revocation_that_the_charter_proves`.

**Cost.** None.
