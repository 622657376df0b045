# A plan that rested on damage went on while a node read the true disk

Status: fixed

Found by: a second reading of the fix of [Z4](Z4-a-recovery-node-never-read-a-late-disk.md), on real processes.

**How it showed.** Two logs were damaged, and the third was an old copy that looked intact. Its node stopped, as it does to read the true disk, and `recover` asked the holders to confirm.

**Cause.** No step waited for a seat that had given an intact log. That is sound only if the intact logs are a majority.

**Fix.** A plan that rests on damage waits for every seat that it has not left out.

**Tests.** `a_plan_that_rests_on_damage_waits_for_a_silent_seat_though_that_gave_it_an_intact_log`, and the model in `crates/succession/tests/unfinished_model/late_disks.rs`.
