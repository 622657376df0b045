# In a burst of 400 connections from a named caller, a third were cut

Status: fixed

Found by: the tester of the services. It is in release 0.5.

**How it showed.** Exactly 256 were served.

**Cause.** Each unfinished handshake counted as one of 256 strangers.

**Fix.** Handshakes may use the callers' free places too. The limit on all connections is still 768.

**Tests.** `a_crowd_of_strangers_keeps_no_caller_out` in `crates/cli/tests/cluster/https/refusals.rs`.

**Cost.** Strangers can hold 768 descriptors while no caller needs them.

**What its tester tried.** Its script passes. In bursts of 512 and 700 callers every connection got a status, and none was cut.
