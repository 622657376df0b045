# A read failed after its segment had been replaced

Status: fixed
Found by: a tester of segments

**How it showed.** The operator replaced a damaged segment before the program had met the damage. One later read failed with `corrupt`, and the program warned of a sound file.

**Cause.** The old file stayed open until a failure had been reported.

**Fix.** A read or a merge that fails opens the name again, and tries once more.

**Test.** `no_read_fails_on_a_segment_that_was_replaced_before_any_met_its_damage`

**Cost.** A read of a damaged block is made twice.

**What its tester tried.** The first script passes. No other route was tried.

**What its tester tried.** Not tried.
