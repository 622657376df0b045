# A spare did not pace launches

Status: fixed
Found by: repeating the bursts of clones after the fix of [V10](V10-most-nodes-did-not-pace-a-burst-of-launches.md)

**How it showed.** Bursts still cost up to 105 ms. A profile showed one of six nodes doing most of the handshakes, on two cores.

**Cause.** A spare welcomes launches, but gets no requests, so it never found programs running. It also got far more than its share of the hellos, probably since relays copy late ones to a quick node.

**Fix.** A node that takes no requests always paces. A burst also starts at a third of the pace.

**Test.** `a_spare_paces_launches_though_it_has_seen_no_program`
