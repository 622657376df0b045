# A stall of every disk caused an election

Status: partly fixed (X153 is left, and the stall of the network was not traced)
Found by: the tester of the core

**How it showed.** The file system under all three nodes was frozen for 2 s. The term rose in 9 of 12 stalls. No write failed.

**Cause.** A leader whose disk had stalled handed over to any voter that looked healthy. One that had been sent no write looked so on any disk.

**Fix.** The voter must have synced an entry that the leader has not. If there is none, the leader proposes an empty one.

**Test.** `a_leader_whose_disk_stalls_hands_over_only_to_a_voter_that_has_synced_since`, in `crates/mesh/tests/cell/far_links.rs`.

**Cost.** A hand-over from a stalled disk takes one more sync and tick.

**What is open.** A short stall of the whole network can cause an election.
`known_issue_a_short_stall_that_ends_last_on_the_leaders_links_causes_no_election`, in `crates/mesh/tests/cell/far_links.rs`, is expected to fail.
A stall of 700 ms causes none if it ends on all links at once, and one if the leader's links come back 50 ms after the others. That this is what the real processes met is a guess.

**Left.** On real processes, 8 of 24 stalls of the network of about 0.7 s were followed by an election. The simulator's stalls cause none.

**What its tester tried.** No stall of 1.3 to 5 s raised the term while it lasted, and a leader whose disk alone hung was replaced in 1.1 s. It found X153.
