# An HTTPS standby whose standard output was stuck claimed the volume, and never served

Status: fixed

Found by: the second tester of the fixes to boots and services. It is in release 0.5.

**How it showed.** Nobody answered until the pipe was read.

**Cause.** The serving thread printed the greeting.

**Fix.** Another thread prints both lines, and the exit waits 5 s for it at most.

**Test.** `a_successor_serves_though_nobody_reads_its_output` in `crates/cli/tests/cluster/https/handover.rs`.

**Cost.** None.

**What its tester tried.** Its script, which passes.
