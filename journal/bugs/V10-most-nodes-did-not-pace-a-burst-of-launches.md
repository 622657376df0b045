# Most nodes did not pace a burst of launches

Status: fixed
Found by: 32 bursts of a thousand clones at the load of `bad-day.toml`. No release has it.

**How it showed.** Some bursts cost running programs nothing, and others up to 95 ms, whatever pace we set.

**Cause.** A node paces launches only if programs were running before, which it took from having served owners with no gap of a second. But relays now keep to
[few coordinators](../few-coordinators.md), and send each other node one request in just over a second. Whenever all gateways did that at about the same moment, those nodes saw a gap,
and welcomed their share of the hellos at full speed.

**Fix.** Programs count as running for 2.5 s after a request. A machine's allowance for boots rests on such a gap too, but there it only leaves a few milliseconds of each second uncharged.

**Test.** `a_node_that_relays_only_time_once_a_second_knows_that_programs_are_running`
