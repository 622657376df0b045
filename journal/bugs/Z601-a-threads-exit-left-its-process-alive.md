# A thread's failing exit left its process alive

Status: fixed
Found by: a tester of the mount's fixes

**How it showed.** A worker thread killed its helper and called `exit(1)`. The process lived on in 20 and 15 of 4,000 tries. The fix of [Z427](Z427-any-user-read-a-mounted-programs-exit-status.md) brought this, and it was never released.

**Cause.** `SIGCHLD` interrupted the exit's wait for the seccomp listener. Glibc 2.36 then ends only the calling thread.

**Fix.** The listener is [undone](../exit-codes.md#why-it-was-undone). The cost is that Z427 is open again.

**Test.** `a_failing_exit_keeps_its_code_under_a_storm_of_signals`.

**What its tester tried.** The first script passes: none of 4,000 processes outlived a thread's exit(1).
