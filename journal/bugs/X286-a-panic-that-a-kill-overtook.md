# In `bench`, a panic that a kill overtook excused a real crash

Status: fixed

Found by: the tester of X174's fix.

**How it showed.** A paused node was told to panic, and was killed before it could. Another node then aborted, and the run passed.

**Cause.** Each process that had been told to panic was subtracted from the crashes, though a kill counts as none.

**Fix.** A fault that ends a running node withdraws its excuse.

**Cost.** None.

**Test.** `a_panic_that_a_kill_overtakes_excuses_no_crash`, in `crates/cli/tests/cluster/bench/node_faults.rs`.
