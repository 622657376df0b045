# `volume promote` under a strict umask failed, and the standby then never took over

Status: fixed

Found by: the tester of the services. It is in release 0.5.

**How it showed.** Root's promotion had the mode 0640, and the standby said nothing.

**Cause.** The mode was left to the umask, and the standby took any error for no promotion.

**Fix.** A promotion gets the mode 0644, and takes its name by a rename once it is whole. A standby says so if it cannot read one.

**Tests.** `a_promotion_can_be_read_by_the_standbys_user_whatever_the_umask` in `crates/cli/tests/cluster/standbys.rs`.

**Cost.** None.

**What its tester tried.** Their scripts pass. No variation was run.
