# A shell's failing exit became a segmentation fault

Status: fixed
Found by: a tester of the mount's fixes

**How it showed.** dash ran `kill $a $b $c; exit 3`, and its parent got 139 in 70 and 77 of 2,400 tries. The fix of [Z427](Z427-any-user-read-a-mounted-programs-exit-status.md) brought this, and it was never released.

**Cause.** One signal interrupted `exit_group` in its wait for the seccomp listener, and the next interrupted `exit`. Glibc then crashes on purpose.

**Fix.** The listener is [undone](../exit-codes.md#why-it-was-undone). The cost is that Z427 is open again.

**Test.** `a_failing_exit_keeps_its_code_under_a_storm_of_signals`.

**What its tester tried.** The first script passes: all 2,400 subshells exited with 3.
