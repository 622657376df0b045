# A stall of every disk, or of the network, caused an election

Status: fixed
Found by: the testers of the core and of the record

## The disks

**How it showed.** The file system under all three nodes was frozen for 2 s. The term rose in 9 of 12 stalls. No write failed.

**Cause.** A leader whose disk had stalled handed over to any voter that looked healthy. One that had been sent no write looked so on any disk.

**Fix.** The voter must first sync an empty entry. [X153](X153-a-stall-of-every-disk-can-end-in-an-election.md) completed that rule.

**Test.** `a_leader_whose_disk_stalls_hands_over_only_to_a_voter_that_has_synced_since`, in `crates/mesh/tests/cell/far_links.rs`.

**What its tester tried.** No stall of 1.3 to 5 s raised the term while it lasted, and a leader whose disk alone hung was replaced in 1.1 s. It found X153.

## The network

**How it showed.** On real processes, 8 of 24 stalls of about 0.7 s were followed by an election. The simulator's stalls end on all links within 20 ms, and caused none.

**Cause.** TCP resends on each link in its own time, and doubles its waits. A voter excused the leader only after a stall of 800 ms, and only if their link had closed.

**Fix.** A stall counts from 140 ms, whether or not the link closes. The leader then gets as long again, and 300 ms more. Late submissions do not count against it meanwhile.

That left 3 elections in 48 stalls. A voter whose link to the leader came back first took the stall for over, and campaigned when the leader missed its majority. It now waits for the rest of that time.

That still left 3 in 36, all at 0.66 s, just after TCP's second resend. A link then came back one way only, and closed later. So the leader counts as back only once it echoes a recent heartbeat,
and a stall of 540 ms gets the whole 1.5 s. None of 72 stalls of that length then caused an election.

**Tests.** `a_short_stall_that_ends_last_on_the_leaders_links_causes_no_election` and the three after it, in the same file.

**Cost.** If the leader hangs during such a stall, boots wait that much longer. Writes need no leader.

**What its tester tried.** None of 24 stalls of 150 to 1,200 ms caused an election. With 15% of packets lost and the leader paused, a boot took a median of 1.1 s, against 0.5 s in release 0.5.
Each new stall renewed the leader's excuse, so that had no bound. A short one now renews it only if the leader has been back since the last: `short_stalls_in_a_row_excuse_a_silent_leader_only_once`.
