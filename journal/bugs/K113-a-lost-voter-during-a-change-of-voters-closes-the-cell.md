# A cell stays closed if it loses a voter while another seat's vote is passing on

Status: fixed
Found by: the simulator, and then the tester of the nodes' life cycle, in one of 215 storms of restarts

**How it shows.** One node of three is restarted, and another is killed while the joiner takes the vote. The cell needs the root keys.

**Cause.** The old voters need the seat's parked member, and the new ones need its joiner. A seat ran one node.

**Fix.** The voter that runs has its host start [a second launch](../second-launches.md), which resumes the other. No rule of safety changed, since a host could always do that.

**Tests.** `a_cell_of_three_outlives_a_lost_voter_while_another_seats_vote_passes_on` and `either_other_voter_of_three_is_lost_at_every_step_of_a_swap` in the simulator, which no longer
excuses such a cell. `crates/cli/tests/cluster/parking/second_launches.rs` has it on real processes.

**Cost.** Twice a node's memory on that seat, until the change is over. A supervisor of 0.5 starts no second launch.

**What its tester tried.** 52 rounds of a restart and a kill under writes, half of them with keepers of 0.5. The cell always opened, and no call failed. Single runs had peers of 0.5, a change of disks, a paused
first launch and two halts. It found X271, and that the second launch held no lock.
