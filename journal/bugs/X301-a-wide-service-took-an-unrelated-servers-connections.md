# An HTTPS service on a wide address took every connection from an unrelated server

Status: fixed

Found by: the tester of the fixes to takeovers. The fix of X136 caused it, and no release has it.

**How it showed.** Another volume's service of 0.5 on `127.0.0.1` got none of 6 connections, once one of 0.6 listened on `0.0.0.0`.

**Cause.** Every listener on the port was taken for an older launch.

**Fix.** A narrower address is taken only if a launch on the same volume holds its reservation.

**Test.** `a_service_on_a_wider_address_leaves_an_unrelated_server_its_connections` in `crates/cli/tests/cluster/https/handover.rs`.

**Cost.** A hung owner of 0.5 reserves nothing, so it keeps a narrower address.
