# After a takeover, the paused owner still got half of all new connections

Status: fixed

Found by: the tester of the services. It is in release 0.5.

**How it showed.** After `volume promote`, 15 to 20 of 40 connections got no answer.

**Cause.** The kernel spreads connections over all the listeners of a shared port, and a process that hangs never closes its own.

**Fix.** `SharedPort::listen` counts the listeners of its address, and attaches a filter that chooses the newest. Once an older one closes, that number is out of range and the kernel ignores it. No other volume can join the port.

**Tests.** `a_hung_owner_gets_no_connection_once_its_standby_serves` in `crates/cli/tests/cluster/https/handover.rs`, and `the_newest_listener_gets_every_connection` in `crates/sdk/tests/volume/ports.rs`.

**Cost.** None.

**What is left.** If an owner hangs through two takeovers and the middle one then exits, it gets half again. The kernel gives a closed listener's number to the last, and tells nobody.
`known_issue_a_listener_that_hangs_through_two_takeovers_gets_no_connection` shows it.

**What failed.** A launch opened a filler socket behind its own for each older listener, to be renumbered in its place. That passed the test, and caused two worse bugs,
[X300](X300-a-filler-got-every-connection.md) and [X304](X304-fillers-doubled.md), so it was taken out.

**Rejected.** Having `promote` kill the owner. A plain launch promotes nobody, and the command may be another user's, or in another PID namespace.

**What its tester tried.** Its script passes, and so did three promotions in a row on `0.0.0.0` and on `[::]`, with each hung owner killed before the next. A hung owner still keeps every connection from a successor that listens on a wider address (X136).

**Weighed again, and not built.** A second group of listeners that the kernel prefers: it must differ in its bound device, and only root can clear that. Listening afresh once an older launch
closes: that resets the connections that wait, and needs a thread that polls for the close.

**Weighed a third time, and not built.** Each launch could post the listeners' order as locks, and a thread could steer again after each close. That thread needs a descriptor of the socket,
which would keep the port open after the program has closed it. And a wrong number sends every connection to the hung owner, where today it gets half.
