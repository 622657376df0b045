# Slow disks passed the lead around without end

Status: fixed
Found by: a developer, in the simulator, following a tester's guess that voters and spares would keep swapping (they did not)

**How it showed.** With every sync at 400 ms or more and programs writing, three voters held 3 to 12 elections in 33 s. No data was at risk.

**Cause.** A write waits for up to two syncs, so each such disk counts as stalled now and then. The leader then handed over to any voter
that happened not to.

**Fix.** A leader that would leave only for its disk passes over the voters whose syncs take 200 ms or more, until one of its writes has
waited for 3 s. The same runs now have no election at 400 and 500 ms. At 600 and 1,000 ms, 3 runs of 12 went through two terms.

**Test.** `a_leader_keeps_its_place_among_disks_that_all_stall_at_times` in `lab/sim/src/tests/bad_disks.rs`, which plants the old rule too.

**Cost.** Among such voters, a leader whose disk hangs starts to hand over 2 s later. With syncs of 500 ms or more that was slow before, and still is: 6 to 27 s
then, and 5 to 21 s now, with one run of 16 at over 30 s. Below level 4 no voter tells its time, so the old rule holds.

**What failed.** Leaving a hung leader to the others' doubts. They doubt it only while their own disks do not stall, so at 600 ms it
mostly stayed for over 30 s. `a_leader_whose_disk_hangs_still_makes_way_for_a_slow_voter` covers that.

**The fix that held** is in [Elections on slow disks](../slow-disk-elections.md). Its test is `a_hung_leader_among_very_slow_voters_is_replaced_within_20_s`.
