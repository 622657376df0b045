# After a takeover, the paused owner still got half of all new connections

Status: fixed

Found by: the tester of the services. It is in release 0.5.

**How it showed.** After `volume promote`, 15 to 20 of 40 connections got no answer.

**Cause.** The kernel spreads connections over all the listeners of a shared port, and a process that hangs never closes its own.

**Fix.** `SharedPort::listen` counts the listeners of its address, and attaches a filter that chooses the newest. Once an older one closes, that number is out of range and the kernel ignores it. No other volume can join the port.

**Tests.** `a_hung_owner_gets_no_connection_once_its_standby_serves` in `crates/cli/tests/cluster/https/handover.rs`, and `the_newest_listener_gets_every_connection` in `crates/sdk/tests/volume/ports.rs`.

**Cost.** None.

**Two takeovers.** If an owner hung through two takeovers and the middle one then exited, it got half again: the kernel gives a closed listener's number to the last. So a launch with two or more older
listeners opens as many fillers behind its own, which are renumbered in its place. A thread closes them once the older ones have gone, or its own has. A connection in that instant can be reset.
`a_listener_that_hangs_through_two_takeovers_gets_no_connection` shows it.

**Rejected.** Having `promote` kill the owner. A plain launch promotes nobody, and the command may be another user's, or in another PID namespace.

**What its tester tried.** Its script passes, and so did three promotions in a row on `0.0.0.0` and on `[::]`, with each hung owner killed before the next. A hung owner still keeps every connection from a successor that listens on a wider address (X136).
