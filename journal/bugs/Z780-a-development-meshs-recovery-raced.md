# `dev --recover` failed if one cell opened before another was planned

Status: fixed
Found by: the full CI, on a crowded machine

**How it showed.** A mesh of release 0.4 had given three floors to its first cell alone. Recovering it failed now and then, with advice to add a flag that `dev` does not have.

**Cause.** A recovery now asks the other cells what they enforce, and passes over those that do not answer. `dev` recovers all cells at once, so one answered only if it had won the race.

**Fix.** `dev` does not ask. It takes the floors from the logs and its own directory, as it did whenever no cell won. An operator's `recover` still asks.

**Test.** `a_mesh_that_lost_power_under_release_0_4_is_recovered_with_everything_in_it` showed it twice. No test forces that order.

**What its tester tried.** Read, and not run. The flag only skips the question to other cells, so `dev` always does what it did when no cell won the race. Pending floors and the directory's floors are still checked.
