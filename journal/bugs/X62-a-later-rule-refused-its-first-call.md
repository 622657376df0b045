# A rule that was made later refused its first call

Status: fixed

Found by: the tester of the drivers' fixes

**How it showed.** A spend was refused 26 s into a window of 5 s.

**Cause.** It was judged by the time that the launch had heard at its start.

**Fix.** As for X61.

**Test.** `a_rule_that_is_made_later_stamps_its_records_and_knows_the_time_too`, in `crates/time/tests/rules.rs`.

**Cost.** As for X61.

**What its tester tried.** Its script, which passes.
