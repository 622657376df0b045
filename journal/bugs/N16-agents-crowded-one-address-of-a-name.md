# Agents crowded one address of a name

Status: fixed
Found by: trying ordinary faults of infrastructure

**How it showed.** Twenty agents were given one name for three gateways, and all used the same one.

**Cause.** A name was one link, which tried the addresses in the order of the answer.

**Fix.** A gateway's name gets a link for each address, up to 16, in an order that each agent draws (`host/src/address.rs`). The links are added
when the lookup ends, so no start waits for it. A link keeps its address for as long as the name has it.

**Rejected, on paper.**

- *One link that starts at a random address.* It spreads a fleet, but leaves no standby and nowhere to hedge. A dark gateway would cost 3 s,
  and one that is cut off from its cell would never be left.
- *Dealing all addresses again at each change.* Some name servers give another subset each time. Each new dial starts a lookup, so links would churn for ever.
- *A link for each IPv4 and each IPv6 address.* The manual's gateways listen on IPv4 alone, so half of the links would be dialled in vain for ever.
  One link takes an address of each kind, and tries them in turn.

**Tests.** `an_agent_links_to_each_gateway_of_a_name` in `crates/cli/tests/cluster/relays/names.rs`, and those in `host/src/address.rs`.

**Cost.** If a name loses an address, its link is like a listed gateway that is down, until the name gains one. An agent that looks for a
third gateway then asks for the name once a second.
