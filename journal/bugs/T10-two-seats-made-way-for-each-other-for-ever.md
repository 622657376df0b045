# Two seats made way for each other for ever

Status: fixed
Found by: the simulator's test that stops every node at each step of a swap of two seats, after a change to the relays had shifted its timing.

**How it showed.** One voter was lost, and the others parked while two seats were passing their votes on. Those two then resumed and exited in turn, once a second,
and the cell never had a leader. No answer was wrong.

**Cause.** Either seat could run its old member, if the other ran its new one. Each chooses the way that stops the fewest running members. But a member does not answer
its own roll call, so it saw only the way that did without it, and exited. Its next launch saw both ways, and resumed the same member.

**Fix.** A member counts itself as running. `a_member_makes_way_only_if_no_majority_can_run_with_it` fails without that.
