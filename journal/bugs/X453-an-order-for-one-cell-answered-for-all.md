# Giving a withdrawn revocation again to one cell revived it for all

Status: fixed
Found by: the tester of the redesign of `--new` and of pending floors

**How it showed.** Another cell's recovery carried it out, unasked.

**Cause.** An answer in the withdrawal's cell counted for every cell.

**Fix.** It counts for another only if that has had an order of its own.

**Test.** `a_withdrawn_revocation_that_is_given_to_one_cell_stays_in_question_for_the_others`.

**Cost.** None.
