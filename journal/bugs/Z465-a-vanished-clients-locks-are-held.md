# A vanished client's locks are held for ever

Status: fixed
Found by: a tester of the mount

**How it shows.** A client's machine lost its network within a PostgreSQL transaction. 150 s later the row was still locked, and no timer ran.

**Cause.** Neither end of the tunnel sets a keepalive. The program's own probes go to the gate, which always answers.

**Fix.** `SilenceWatch` sets a keepalive on each connection of a gate and of a proxy, which ends an idle one after a minute. With bytes under way the kernel sends no such probe, so the watch also
reads `TCP_INFO` every 5 s. It ends a connection that has heard nothing for a minute, and has three packets unanswered. [The options](../silent-peers.md) are on a page of their own.
[Z1050](Z1050-an-outage-of-half-a-minute-resets-a-well-client.md) has since changed how the minute is counted.

**Tests.** `a_gate_keeps_watch_on_a_silent_client`, `a_machine_that_vanishes_with_a_reply_under_way_is_given_up` and `a_peer_that_has_only_stopped_reading_is_kept`. In the tester's script the row was free after 60 s.

**Cost.** A network that is down for over a minute now ends the connections across it. The gate has one `unsafe` call.

**What its tester tried.** Clients that idled, blocked or stopped reading for 200 s, with small receive buffers too, were all kept, through proxies of 0.7 and of 0.8. An outage of only 29 s can reset a well client (Z1050).
