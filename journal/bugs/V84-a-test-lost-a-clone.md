# A test of cloned nodes found that one had exited

Status: fixed
Found by: CI, on a machine whose load was about 170

**How it showed.** In `five_clones_of_a_node_race_for_its_seat_and_share_one_vote`, a clone refused a connection, once. Its log was not kept.

**A likely cause.** A voter that is unhealthy for 500 ms lets a clone in as a learner. When the voter recovers, the cell dismisses the clone, which exits. Pausing the voter gave that exit in 8 runs of 8.

**The change.** Before the voter is killed, the test allows one clone to have exited, if the log shows its dismissal, and launches another. A first version allowed any number at any time, and its second reader found that weaker.
This is the form that the reader proposed. It still does not check that the voter was unhealthy, so it would miss one wrongful admission. The mesh's own tests cover that.

**Seen again** during the work on 0.6, once, on 32 cores with a load of over 100. This time a clone had exited during the race itself. Its log was again not kept.
That fits [Y70](Y70-a-joiner-was-evicted-for-a-dead-voter.md), which is fixed.

**The fix.** The test now asks all five nodes for their status every 20 ms. A dismissal passes only if, for 500 ms, the voter was never seen well: answering, with a leader and a sound disk, up to date, and in every peer's reach.
With nodes that were patched to admit one clone beside a well voter, it fails with "a clone has exited, though the voter was well".
