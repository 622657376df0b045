# A node did not park if SIGABRT reached its stopping thread

Status: fixed

Found by: CI, in a test of rollouts

**How it showed.** Two nodes of three got SIGABRT, served on for 4 s, and exited with no baton. The cell stayed closed.

**Cause.** The handler waits for the stopping thread, and a signal from outside can run it on that very thread. The failed run's logs fit
that, but do not name the thread.

**Fix.** On that thread the handler only asks for the stop, and returns.

**Test.** `so_does_one_whose_sigabrt_reaches_the_thread_that_parks`, in `crates/cli/tests/cluster/parking/mod.rs`.

**Cost.** None.

**What its tester tried.** SIGABRT to each of 17 threads, to paused nodes and just after SIGTERM. The cell resumed each time. Aiming at a
held lock showed X380.
