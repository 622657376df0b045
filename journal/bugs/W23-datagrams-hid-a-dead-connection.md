# Datagrams hid a dead connection, and nothing booted

Status: fixed
Found by: the tester who recorded calls under faults

**How it showed.** An agent's connection to its only gateway died in silence. Running programs wrote on by datagram, and every boot on that host ended `unavailable`.

**Cause.** Any datagram counted as the answer to a probe, so the agent never dialled again.

**Fix.** Only what comes over the connection answers a probe.

**Test.** `replies_by_datagram_do_not_keep_an_agent_on_a_dead_connection`, in `crates/host/tests/relay/datagrams.rs`.

**Cost.** With one gateway, that host's writes wait for the 3 s until the agent dials again.

**Rejected, on paper.** `TCP_USER_TIMEOUT` alone, which a proxy on the way would satisfy.

**What the tester of the last fix tried.** The first script passes: boots took under 4 s after the connection died, and no write failed.
