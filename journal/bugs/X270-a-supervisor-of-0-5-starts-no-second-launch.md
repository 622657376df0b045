# Under supervisors of 0.5, a cell of five stayed closed after one loss

Status: fixed
Found by: the tester of that fix

**How it shows.** Only the nodes' images are upgraded, against the runbook. Two seats are changing, and a third voter is killed. Nodes of 0.5 would have split those seats between old and new members.

**Cause.** That choice is deleted, and a supervisor of 0.5 starts no [second launch](../second-launches.md).

**Fix.** A supervisor now tells its node that it starts second launches. A node that is not told so chooses as 0.5 did. It must be that very choice, since in an upgrade
a node of 0.5 on the other seat counts on it. Only progress depends on it.

**Test.** `two_changing_seats_outlive_a_lost_voter_whichever_supervisors_are_of_0_5`, in `lab/sim/src/tests/parking/struck_swaps.rs`, plays all 31 mixes.

**Cost.** `seating.rs` is back until supervisors of 0.5 are no longer supported. Under those, K113 and V40 remain as in 0.5.

**What failed.** At first we only added an upgrade step.

**What its tester tried.** The first script passes. A waiting node under a supervisor of 0.5 deleted its old log after two changes of disk. Neither reading nor the runs beside 0.5 showed two launches as one member, but no run aimed at that alone.
