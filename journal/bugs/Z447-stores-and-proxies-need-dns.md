# A large mesh's stores, and proxies, stop connecting without DNS

Status: open
Found by: a tester of the project's outside assumptions

**How it shows.** With 600 hosts listed by name and DNS down for 30 s, running stores did not dial each other again. A proxy whose gate is given by
name took no new connection.

**Cause.** `briefing_for` looks up every host of the mesh, and `NamedHost::called` remembers only 256. `GateClient::open_at` looks its name up for
each connection.

**The fix to try.** Look up only the hosts of the store's own groups, and hold an `Endpoint` wherever a name is dialled.

**Tests.** None. It needs hundreds of hosts, and a resolver of the test's own.
