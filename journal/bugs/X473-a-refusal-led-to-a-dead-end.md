# A holder's refusal led a second directory to a successor with too few logs

Status: fixed

Found by: the tester of the fixes to `recover`. Release 0.5 has it.

**How it showed.** As X431, with no way back.

**Cause.** As for X470.

**Fix.** `recover` stops before it goes on, and gives both ways on. The first script then tries a waiver, which the successor's files stop. A copy that does as the error says recovers the cell.

**Test.** `a_directory_that_lacks_the_plan_does_not_go_on_to_too_few_logs`, in `crates/cli/tests/cluster/recovery/unconfirmed.rs`.
