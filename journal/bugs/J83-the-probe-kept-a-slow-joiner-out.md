# The probe kept a joiner with a slow disk from its vote

Status: fixed
Found by: a tester of the fix for J80, with real processes

**How it showed.** The voters' syncs took 200 ms, and a follower restarted on a disk that took 450 ms. It stayed `joining` for 15 s to over a
minute, where it had taken 4 s before the probe. No release had this.

**Cause.** A newcomer had to be ready at every tick from the probe's proposal to its commit. The probe is a write for the newcomer too, so it
said that it did not sync, the probe was forgotten, and the next one set it back again.

**Fix.** A learner that has kept up stays ready for 3 s, or for 10 s if its seat's voter has no link (`newcomers.rs`). It must still be heard
now, with the same admission, so a launch that has ended gets no vote. The probe's own rules are unchanged.

**Test.** `the_probe_does_not_keep_a_joiner_with_a_slow_disk_from_its_vote` in `lab/sim/src/tests/bad_disks.rs`, which also plants the old
rule. The simulator's syncs vary, so there the old rule only doubles the wait. With real processes the joiner now votes after 4.5 to 9 s.

**Cost.** A newcomer whose disk has just failed can get a vote for that much longer, and is then replaced like any failing voter. Where every
sync takes 2 s, a rejoin still waits for three probes: 34 s to over 40 s in the simulator, against 20 to 27 s with none.

**Rejected, on paper.** Keeping a committed probe through the lapse. It would then vouch for the voters' disks for seconds, which widens J80's window.
