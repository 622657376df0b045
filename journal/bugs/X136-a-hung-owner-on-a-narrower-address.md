# A hung owner keeps every connection from a successor that listens on a wider address

Status: open

Found by: the second tester of the fixes to boots and services. It is in release 0.5.

**How it showed.** The owner had `127.0.0.1` and its standby `0.0.0.0`. After the promotion none of 8 clients was answered.

**Cause.** The kernel prefers the narrower address, and a filter chooses only within one.

**Fix.** None was built. Refusing the wider address would also keep a sound owner from handing over to it. Killing the owner ends the trouble.

**Test.** `known_issue_a_newer_listener_on_a_wider_address_gets_every_connection` in `crates/sdk/tests/volume/ports.rs`.

**Cost.** None.
