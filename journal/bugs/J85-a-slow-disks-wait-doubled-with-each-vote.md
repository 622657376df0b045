# A slow disk's wait doubled with each vote, and kept a cell leaderless for a minute

Status: fixed

Found by: seed 40671693 of the simulator, at 1c0f2c9. It came with the fix of J81, and was never released.

**How it showed.** "Cell 0 has no leader after 30 s of calm", in one seed of about 250,000. Two voters had timed their syncs on fast clocks, and one of them had the only log that could win.
It lost four elections before the calm, and the other then did not hear it for 66 s.

**Cause.** A candidate that has had a vote in vain is passed over for twice as long each time. J81 added up to 8 s to the time that doubles. A cell with no leader may write too little to correct that figure.

**Fix.** The disks' part is added once, as it is for a round. The seed then has its leader within the limit.

**Test.** `slow_syncs_add_the_same_to_each_time_that_a_candidate_is_passed_over`, in `crates/mesh/src/consensus/election.rs`, which failed before.

**Cost.** On slow disks a hostile candidate is heard again sooner. With the slowest links and disks that the timers allow for, the longest wait is still 29 s, against 21 s before J81.
