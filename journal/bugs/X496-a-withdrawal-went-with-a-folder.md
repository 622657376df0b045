# A withdrawn revocation was carried out once its cell's folder was gone

Status: fixed
Found by: the second tester of `--new` and of pending floors

**How it showed.** Another cell's recovery did not stop at it. It came with X454's fix.

**Cause.** Only the withdrawals of cells with a folder were read.

**Fix.** All are.

**Test.** `a_withdrawal_outlives_the_folder_of_a_given_up_cell`.

**Cost.** None.
