# A `recover` that was killed at its very end left the cell with no tag

Status: fixed
Found by: the tester of recovery, by reading

**How it showed.** The plan was removed before the successor was tagged. After a kill between the two, `recover` said that the cell needed nothing, though it could create no volume.

**Cause.** Tagging came after the steps that can be taken up again.

**Fix.** It comes before the plan is removed.

**Test.** `a_successor_is_asked_about_its_tag_before_its_plan_is_removed`, in `crates/cli/tests/cluster/recovery/moves.rs`.

**Cost.** None.

**Another lead, which is no bug.** A bundle never calls a confirmation unusual. But it shows the floors and assumptions of each, a waiver too, which is all that the full text has.
