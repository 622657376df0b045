# A stall of every disk could still cause an election as it ended

Status: fixed
Found by: the tester of the fix of W77

**How it showed.** The leader handed over if its disk came back 20 ms after the others. With one shared disk, that happened in 2 of 68 stalls. No write failed.

**Cause.** One follower's sync counted as proof at once. So did an entry that it had synced before the stall. And a follower counted the leader's delay in handing over while its own disk hung.

**Fix.** The leader owns a trial: one entry, proposed during the stall. It hands over once a healthy voter has had that entry for 500 ms. A follower whose own write has waited that long holds nothing against the leader.

**Rejected, on paper.** Taking only a prompt sync as proof. A second entry would be synced promptly in the 20 ms before the leader's disk came back.

**Test.** `a_stall_of_every_disk_keeps_a_leader_whose_disk_comes_back_last`, in `crates/mesh/tests/cell/far_links.rs`.

**Cost.** A leader whose disk alone hangs is replaced 500 ms later. Since [W29](W29-three-long-tests-of-the-simulator-failed.md), neither calls nor rejoins wait for that.
A disk that comes back over 500 ms after the others counts as having stalled alone.

**What its tester tried.** The first script caused no election in 5 stalls. A leader whose syncs alone took 1.3 or 2.5 s was replaced in 1.6 s.
