# A cell stays closed if it loses a voter while another seat's vote is passing on

Status: open
Found by: the simulator, and then the tester of the nodes' life cycle, in one of 215 storms of restarts

**How it shows.** One node of three is restarted, and another is killed while the joiner takes the vote. The cell needs the root keys.

**Cause.** The old voters need the seat's parked member, and the new ones need its joiner. A seat runs one node.

**Not tried.** A launch that speaks for both members, or a second launch on the seat until the change is over. Counting the joiner for the old member is unsafe, since it lacks that member's vote and may lack its writes.

**Expected to fail.** `known_issue_a_cell_of_three_outlives_a_lost_voter_while_another_seats_vote_passes_on`, in `lab/sim/src/tests/parking/struck_swaps.rs`.
