# A standby took the volume from a launch that had just fenced the owner, and that launch failed

Status: fixed

Found by: the tester of the clients. It is in release 0.5.

**How it showed.** With 10 ms more on its way to the agent, 5 of 5 plain launches ended `unavailable`.

**Cause.** A fence keeps the epoch, and the fenced owner's end released its promotion.

**Fix.** A promotion that came while the standby followed an owner does not cover a head that another has fenced. The standby then waits its timeout, as after any fence.

**Tests.** `the_end_of_a_fenced_owner_leaves_its_timeout_to_the_launch_that_fenced` in `crates/sdk/tests/volume/standbys.rs`.

**Cost.** If that launch dies after its fence, nobody serves for a timeout.

**What its tester tried.** Its script passes, and so did 30 more launches beside a standby and an owner that wrote values of 100 kB.
