# An agent never tried the gateway that worked

Status: fixed

Found by: a tester of the core

**How it showed.** Three of four gateways restarted with no way to the nodes, and 7 of 32 hosts had every write time
out. With five of six cut off, 6 did.

**Cause.** A gateway that named no cell counted as sound, and an agent held at most five, always the same.

**Fix.** A gateway that names nothing is astray. While some envelope has no way to its cell but through shunned or
forging gateways, the agent tries one more, for 300 ms each and in turn. It keeps one that is its only way to a cell.

**Test.** `an_agent_finds_and_keeps_the_one_gateway_that_works`, in `crates/host/tests/relay/gateways.rs`. Both first
cases pass.

**Cost.** While a cell is down, each agent with waiting programs dials three times a second and holds a sixth link.
