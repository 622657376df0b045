# A recovery that release 0.1 left unfinished did not open

Status: fixed
Found by: a tester of the operator's tools, in one run of 89

**How it showed.** 0.1's `dev --recover` was killed after its successor opened, and before `charter.json` was replaced. 0.1 could
reopen that directory. Later releases said that no machine held a log of the cell.

**Cause.** A successor of 0.1 deleted its source's logs at once. A plan with a waiver went on to a later identity only if the
source's logs were enough for a plan.

**Fix.** It also does when they are too few. As before, the directory must have sent that charter, and most of its founders must
show logs of it.

**Test.** `so_is_one_whose_recovery_was_cut_off_before_its_charter_became_current`, on the files that 0.1 stored.

**Cost.** None.
