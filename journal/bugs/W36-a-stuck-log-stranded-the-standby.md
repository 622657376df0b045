# A standby whose standard error was a full pipe never took over

Status: fixed

Found by: the tester of the SDK. It is in release 0.5.

**How it showed.** Its owner was killed, and nobody served until the pipe was read.

**Cause.** The thread that looks for promotions also wrote to the log.

**Fix.** `tell_host` hands each line to a thread of its own, and drops it if 64 are waiting.

**Tests.** `a_standby_takes_over_though_nobody_reads_its_log` in `crates/cli/tests/cluster/standbys.rs`.

**Cost.** One more thread, from the first line on.

**What its tester tried.** Its script passes. But if standard output is in the same stuck pipe, an HTTPS standby still never serves (X131).
