# In over half of the simulator's seeds, a keeper could drop a voter's baton unseen

Status: fixed

Found by: a reading of the checkers.

**How it showed.** The majority was lost, a recovery followed, and the seed passed.

**Cause.** Only careful seeds fail on a lost majority.

**Fix.** Every seed fails if a keeper erases a voter's baton without being asked for it or its end, as it already does if a voter is dismissed.

**Cost.** None.

**Tests.** `a_voters_dropped_baton_is_caught_in_a_run_that_may_lose_its_majority` in `lab/sim/src/tests/excuses.rs`.
