# Six planted bugs passed every test, and the simulator knew only the newest level

Status: fixed

Found by: the review of release 0.3, by planting bugs

**Cause.** Each needs a state that random seeds hardly reach, or a level that they never had.

**Fix.** Each has a test that forces its state. All six were planted again, and these failed.

| Planted | Test in `crates/mesh` |
|---|---|
| A snapshot's checkpoint has no tips | `a_voter_that_takes_a_snapshot_keeps_on_its_disk_the_writes_that_it_acked` |
| A part of another snapshot follows on | `no_part_follows_on_from_those_of_another_snapshot` |
| A compaction leaves out the guards | Two tests of `cut_logs.rs`, which now recover from compacted logs too |
| Only three votes can refuse | `any_one_vote_refuses_an_item` |
| No level gate on the room for moves | `a_move_that_takes_over_an_open_one_finds_room_in_a_full_cell_only_from_level_3` |
| No level gate on an overtaken tombstone | `an_overtaken_tombstone_is_signed_for_only_from_level_3` |

In every eighth seed, usual or shrunk, the simulator's cells now begin at level 2 or 3. Most are upgraded one node at a
time in the chaos, and no node may be sent a message above its level. A sweep counts the cells that stayed low and those
that rose, and the test of the seeds demands both.

**Limit.** The simulator's old nodes are today's code at a lower level, so it cannot see a missing gate on the state. Only
the tests above, the released logs and the upgrades from the real releases can.

**Cost.** Those seeds tell other stories than before.
