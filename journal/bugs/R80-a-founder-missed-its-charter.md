# A healthy cell warned, just after its founding, that its seats would not restart

Status: fixed
Found by: a run of CI, in which `a_spare_in_the_small_zone_lets_a_cell_outlive_a_dark_zone_and_a_crash` failed

**How it showed.** For up to 250 ms after a founding or a recovery, `status` said that seats "would not come back after a crash". The test
failed in 15 runs of 60 on a busy machine.

**Cause.** A supervisor reported a missing charter while its founder was still waiting for that charter to be made. The report stood until the next look.

**Fix.** A launch that has no cell yet misses no charter. The same test, unchanged, then passed 96 runs of 96.

**Test.** `a_founder_does_not_miss_the_charter_that_is_yet_to_be_made`, in `crates/cli/tests/cluster/recovery/seats.rs`.
