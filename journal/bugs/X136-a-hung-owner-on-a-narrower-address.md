# A hung owner keeps every connection from a successor that listens on a wider address

Status: partly fixed (open for a program that accepts on one socket)

Found by: the second tester of the fixes to boots and services. It is in release 0.5.

**How it showed.** The owner had `127.0.0.1` and its standby `0.0.0.0`. After the promotion none of 8 clients was answered.

**Cause.** The kernel prefers the narrower address, and a filter chooses only within one.

**Fix.** `SharedPort::listen_all` also listens on each narrower address that has a listener, and takes its connections. The HTTPS server, and so every sample, uses it.

**Test.** `a_hung_owner_gets_no_connection_from_a_standby_on_a_wider_address` in `crates/cli/tests/cluster/https/handover.rs`.

**Cost.** One more socket for each such address.

**What is left.** `listen`, and its forms in C and Python, give one socket, and a socket has one address. `known_issue_a_newer_listener_on_a_wider_address_gets_every_connection` in
`crates/sdk/tests/volume/ports.rs` shows it.

**Rejected.** Forwarding those connections to the one socket, which would make every caller seem local. Refusing the wider address, which would also keep a sound owner from handing over to it.
