# With a full pipe for standard error, a short outage of time stopped every lockout from ending

Status: fixed

Found by: the tester of the clients. It is in release 0.5.

**How it showed.** The time server came back, and the lockout never ended.

**Cause.** The thread that stamps lockouts wrote its own warning.

**Fix.** It uses `tell_host`, as the standby does.

**Tests.** `a_standby_takes_over_though_nobody_reads_its_log` in `crates/cli/tests/cluster/standbys.rs` covers that writer.

**Cost.** None.

**What its tester tried.** Their scripts pass. No variation was run.
