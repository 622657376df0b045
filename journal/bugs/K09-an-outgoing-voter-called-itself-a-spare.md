# An outgoing voter called itself a spare

Status: fixed
Found by: a developer, by reading

**How it showed.** During a change of voters, a node that was losing its vote gave its own state as `spare`, in its status, log and metrics. The runbook lets a spare
stop with no permit, but the cell still needed a majority of the old voters. The cell's views, which `status` prefers, did not call that node a spare.

**Cause.** `view::role` looked only at the new voters.

**Fix.** It is a `voter` until the change ends. Another launch on its seat is `joining`. The views are as before, so `status` mostly shows the seat as `joining`.

**Test.** `no_node_calls_an_outgoing_voter_a_spare` in `crates/mesh/tests/cell/voter_stops.rs`.

**Cost.** None. No rule or format changes.
