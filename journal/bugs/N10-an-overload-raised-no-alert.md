# An overload raised no alert

Status: fixed
Found by: trying ordinary faults of infrastructure

**How it showed.** With the nodes short of CPU most writes failed, and `TallyguardOverloaded` stayed silent.

**Cause.** It counted what nodes shed. But relays hold back what a slow cell cannot take, and say "busy" themselves. No rule read any series of a relay, and no series showed a node's memory.

**Fix.** `TallyguardOverloaded` also counts what relays shed. `TallyguardCallsFailing` goes by each relay's share of "busy", so a small fleet raises it too.
Four more alerts cover a relay that is down, cut off or full, and forged answers. A node reports its memory and its limit, for `TallyguardMemoryNearlyFull`.

The thresholds are judgements, and come from no fleet's history.

**Tests.** `the_alerts_show_what_only_relays_see_and_a_node_short_of_memory` in `crates/cli/tests/cluster/dashboard.rs` evaluates the rules. The first test
there sees two of them begin on a running mesh.

**Cost.** A relay counts "busy" for all cells together, so these alerts name the relay and not the cell. One host that floods a gateway can raise them.
