# An open socket counted as a live link

Status: fixed
Found by: trying ordinary faults of infrastructure

**How it showed.** Behind a firewall that drops packets, a node went on counting its client links. So `TallyguardNodeUnreached` stayed silent in
the very case that it is for. A gateway counted its dark agents too, until the kernel's keepalive ended their links.

**Cause.** The count was of sockets. A relay gives a silent link up after 3 s, but the firewall drops its goodbye too.

**Fix.** `serve/src/hearing.rs` counts the links that have spoken in the last 6 s, since every relay probes at least every 2 s. Nodes and gateways
use it. A node's client sockets now have the keepalive that a relay's had, so dead ones are freed too. An agent still counts sockets: its programs
share its host, and an idle one says nothing.

The node's choice to give up the leadership already went by what it had heard, as do peer links and a relay's own links.

**Rejected, on paper.** Closing a silent link. An operator's tool is silent while it waits for a slow order, and a paused relay would lose its links for nothing.

**Tests.** `a_client_link_counts_only_while_it_is_heard` in `crates/cli/tests/cluster/node/monitoring.rs`, and
`a_gateway_does_not_count_an_agent_that_has_fallen_silent` in `crates/host/tests/relay/sockets.rs`.

**Cost.** One lock a second for each link that speaks. It was not measured.
