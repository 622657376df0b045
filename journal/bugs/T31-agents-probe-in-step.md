# Agents that dial together probe together

Status: fixed
Found by: timing moves between cells by the half-second.

**How it shows.** With 2,000 hosts and ten cells, every fourth half-second has a p99 of 8 to 14 ms, and the others 3.4 to 5.6. A profile of the fleet shows a burst exactly every 2 s. No call fails.

**Cause.** An agent probes each of its gateways every 2 s, counted from when it dialled, and each answer has a hint for every cell. The benchmark's agents all start at once. Real ones would fall into step after a gateway's restart.

**Fix.** Each relay has its own period, of 1.6 to 2 s, from its seed. The test is `agents_that_start_together_do_not_go_on_probing_together`.
