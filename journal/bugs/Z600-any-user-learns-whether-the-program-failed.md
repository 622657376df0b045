# Any user learns whether a mounted program has failed

Status: fixed with Z427
Found by: a tester of the mount's fixes

**How it showed.** The user `nobody` read `/proc/PID/status` while the program exited, and got 14, 12 and 14 of 16 secret bits right. The fix of [Z427](Z427-any-user-read-a-mounted-programs-exit-status.md) did not bring this, but left it.

**Cause.** The listener traced only an exit with a code other than 0. That showed in `TracerPid`, and in the zombie's blocked signals.

**Fix.** The listener is [undone](../exit-codes.md#why-it-was-undone). The library that replaced it takes the same steps for 0 as for any other code. The tester's script then guessed 8 of 16 bits, which is chance.

**Test.** `the_host_does_not_learn_the_programs_exit_code` covers the code. No test watches `/proc` during an exit.

**What its tester tried.** The library was read, and no step was found that depends on the code. The guessing script was not run again.
