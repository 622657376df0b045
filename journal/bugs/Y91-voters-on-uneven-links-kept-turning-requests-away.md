# Voters on uneven links kept turning requests away

Status: fixed

Found by: `uneven_links_hardly_turn_a_request_away_and_cause_no_election`, after [V42](V42-resumed-members-split-the-vote.md)'s fix had shifted its timing.

**How it showed.** Among five voters whose links took 40 to 80 ms, up to 5 claims of 40 were turned away, for a relay to send elsewhere. The test allows one. It failed for 10 of 16 moments at which the links could turn uneven.

**Cause.** A voter allows for its peers' late heartbeats, but forgot a lateness of 10 ms in 2 s. The latest heartbeats come less often than that. It also left a tick out of each lateness.

**Fix.** The allowance halves in 7 s, and a late heartbeat counts in full.

**What failed.** A margin of three times the lateness still failed 7 of 16 starts. Counting in full, by itself, failed 11 of 64. With the slower decay, no claim was turned away in 64.

**Test.** `so_it_is_whenever_the_links_turn_uneven`, in `crates/cell/node-core/tests/cell/far_links.rs`, was the expected failure.

**Its cost.** After a short stall, a voter takes up to 20 ms longer to notice a split, as before. That now wears off in about 20 s, where it took 2.

**Undone once.** The fix was part of V42's change, and went with it. It is now back alone.
The long search for harmful delays, which had failed with that change, passes with this part of it.

**What the tester of its fix in 0.8 tried.** The change was read, and was part of the recorded runs with flapping links. Uneven delays were not tried on real nodes.
