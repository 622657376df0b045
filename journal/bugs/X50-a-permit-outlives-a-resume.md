# A permit stays open after its node has resumed

Status: not a bug
Found by: the tester of the operator's tools

**How it showed.** All nodes stopped while one had the permit. That one resumed, and the next `order permit` was refused until it was restarted again or the permit was cancelled.

**Cause.** A permit ends when another member takes the seat's vote, and a resumed node is the same member.

**Fix.** None. The cell cannot tell the planned stop from a crash just before it. After such a crash the operator still means to stop that node, and a second permit would then take two voters down. The cell also judges a resumed member by its old
security version, so an upgrade still owes that restart. The design of parking says so, and the refusal says what to do.

**Test.** `a_resumed_member_keeps_its_permit_and_shows_the_version_that_it_runs`, in `lab/sim/src/tests/parking/scenarios.rs`, demands this.

**Cost.** None.
