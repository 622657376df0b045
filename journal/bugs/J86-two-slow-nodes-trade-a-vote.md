# Two slow nodes trade a vote, while a sound spare stands by

Status: fixed
Found by: a tester of the fix of J83, on real processes. Release 0.3 has it too.

**How it showed.** A cell had three voters, two spares and one writer. Syncs took 1.2 to 1.4 s on one follower's host and on the first spare's. The vote
passed between those two every 4 s, and the sound spare got none in 60 s, in 5 runs of 5. The cell had no margin in over 95% of the samples. With the
sound follower killed too, writes took about 5 s. Nothing was lost. With the sound spare on the lower seat, one change ended it.

**Cause.** A spare takes no quorum writes, so one with a slow disk mostly says that it syncs, and counts as ready. All spares cost the same, so `cheapest` in
`crates/mesh/src/reconciler.rs` takes the lowest seat. As a voter it is lost in 3 s. By then the last loser has restarted, and is a ready spare again.
J83 keeps a spare ready for longer, which may make this steadier: before it, 3 runs of 4 ended by chance.

**Ideas.** Break the tie by the time of a sync, which the leader has from `Opinion::SyncsIn`. Or prefer the spare that has been a member longest.

**The fix that held** is in [Elections on slow disks](../slow-disk-elections.md). Its test is `a_sound_spare_gets_the_vote_that_two_slow_nodes_cannot_keep`.
