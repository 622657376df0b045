# In `bench`, a panic that killed nothing excused a real crash

Status: fixed

Found by: the tester of the checkers.

**How it showed.** A paused node was told twice to panic, another aborted, and the run passed.

**Cause.** The fix of K132 subtracted the panics that were asked for.

**Fix.** It subtracts the distinct processes that were asked.

**Cost.** None.

**Tests.** `a_node_that_is_told_twice_to_panic_excuses_only_one_crash` in `lab/bench/src/mesh/usage.rs`.
