# A second reading of the changed tests of release 0.7

A model that wrote none of these changes read every hunk in which a test lost a line, and asked whether the test is as strict as before.
[An earlier reading](of-the-mount-and-large-sql.md#the-tests-that-lost-lines-since-release-06) has most of the changes since release 0.6. This page has the rest.

**One rule had lost its test, and has one again. Every other test is as strict, apart from the cases of releases that may no longer run.**

## The end of running beside releases 0.4 and 0.5

| Tests | Are they as strict? |
|---|---|
| `upgrade/rolling.rs`, five tests | Yes. They play 0.6 in place of 0.4, with the same steps and assertions. |
| `an_order_of_level_5_breaks_no_link_to_a_leader_of_0_4`, deleted | **No.** A follower must keep a newer request from an older leader, and a creation of level 7 is such a request. With that rule switched off, all 266 tests of the cell's core passed. `an_upgraded_follower_passes_no_creation_to_a_leader_of_level_6` now fails without it. |
| `upgrade/beside_keepers.rs` | Yes. Three tests lost their twins for 0.5, and are unchanged for 0.6. |
| `launch_limits.rs` and `upgrade/running.rs` | Yes, for 0.6 in place of 0.4 |
| `upgrade/too_old.rs` and `upgrade/two_cells.rs` | Yes. They upgrade the host's platform first, as the manual says, and lost no assertion. |
| The simulator's `parking/roll_calls.rs` and `parking/struck_swaps.rs`, and the resumer's unit test | Yes. They lost only the cases of a supervisor that starts no second launch, whose code is gone. Two other tests still demand that a joiner makes way. |

## Other changes

| Tests | Are they as strict? |
|---|---|
| `a_restart_rehashes_no_segment_but_a_suspicion_does` | Yes. It asks the core what it believes, since a count now hashes the files. A new test demands that no count takes a rotten file for a copy. |
| `what_needs_another_number_of_copies_is_refused` | Yes. The fault that it saw refused now runs with copies, and has a test of its own. |
| The two tests of a promoted standby on a mirror | Stricter. They were expected to fail, and must now pass. |
| The pace of launches | Stricter. One test became three, which still pin 15,000 a second and its sharing among voters. |
| `a_block_that_is_at_hand_needs_no_other_thread_and_is_checked_like_any_other` | Yes. Wrong bytes still give no value. The error is now `Corrupt`, since those bytes are read first. |
| `damaged_segments.rs` | Stricter. The scrub must say that not all is sound. |
| `clones.rs` | Stricter. The held answer to a check is also played against a read. |
| The tests of stored formats, the mount's manual, and the SDK's rig | Yes. They gained release 0.7, a script and a fault. |
| The fuzzer's store | Stricter. It fails on endless work. |
| `parking/second_launches.rs` | Yes. The slow syncs end only before the last wait for health, which one slow voter rightly fails. The lost voter and the load still meet them. |
| `an_owner_that_has_carried_on_follows_its_volume_away_and_back` | Yes. It asserts the generation of the second write after the recovery. The first may rightly have an old counter, as the recorded runs also showed. |
| `test_no_pragma_at_all_reaches_the_next_user` | Yes. Each pragma is compared with a new connection's, so no earlier leak can hide one. |
| CI's lint | Yes. It runs the same checks on unoptimized builds. |
| The benchmark's beats, which now keep their phase | Yes for its bounds, seeds, faults and checks. The load is a little lighter after a stall: a late beat is no longer doubled, and a thread's 500 programs no longer beat in step. That came from their sharing a thread, which real programs do not. It followed a miss, so figures from before and after it cannot be compared. |
