# Under supervisors of 0.5, a cell of five stayed closed after one loss

Status: open, as a cost of the fix of V40, with an upgrade step
Found by: the tester of that fix

**How it shows.** Only the nodes' images are upgraded, against the runbook. Two seats are changing, and a third voter is killed. Nodes of 0.5 would have split those seats between old and new members.

**Cause.** That choice is deleted, and a supervisor of 0.5 starts no [second launch](../second-launches.md).

**What was done.** `status` and the manual name the cause (X271), and the changelog has the step. A new supervisor on either seat opens the cell, with no key.

**Not built.** Keeping the choice for old supervisors. It had four bugs, and would have to agree with seats that run both members.

**Expected to fail.** `known_issue_two_changing_seats_outlive_a_lost_voter_under_supervisors_of_0_5`, in `lab/sim/src/tests/parking/struck_swaps.rs`.
