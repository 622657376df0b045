# `status` no longer said that a majority had restarted, beside stopped seats

Status: fixed
Found by: a tester of the fixes to the node and the platform

**Cause.** Since the fix of B3, three restarted nodes of five cannot know that the other two are no majority, and the tool
waited for some node to say so.

**Fix.** The tool sees that those two machines refuse connections. So it says so itself, once two seats have no state and
fewer than two are silent or could resume. The first fix asked for most seats, and a tester showed that stopped spares then hid it.

**Test.** `most_seats_with_no_state_beside_stopped_ones_have_restarted_whatever_they_know` in `crates/ops/src/status/tests.rs`.

**Cost.** A firewall that refuses connections looks like a stopped node, as it did in 0.3.
