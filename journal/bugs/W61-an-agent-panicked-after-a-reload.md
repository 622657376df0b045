# An agent panicked after its gateways changed

Status: fixed

Found by: the tester of the core, on release 0.5

**How it showed.** Every agent that had got the change died at the next stall.

**Cause.** The search for a gateway that reaches a cell could name a link that the change had freed.

**Fix.** It wants only links that are gateways now.

**Test.** `an_agent_serves_on_through_any_changes_to_its_gateways_and_nodes`, in `crates/host/tests/relay/reloads.rs`.

**Cost.** None.

**What its tester tried.** 196 random configs for four agents under load and faults. None died, and all 25,000 writes were acked.
