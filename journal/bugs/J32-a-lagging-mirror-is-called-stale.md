# A boot on a sound mirror that lags can end `stale` at once

Status: open

Found by: testers of takeovers, who saw it in about half of their boots on such a mirror.

**How it shows.** A mirror follows a busy owner in passes. A boot on it ends `stale` long before its timeout, though a later pass would have let it boot.
The owner is not fenced, and nothing is lost.

**Cause.** A boot waits for a copy only while that grows and the head has moved. It gives up after three looks without growth, which take about a second.
Between two passes, a sound mirror looks like a copy that has stopped for good.

**Test.** `known_issue_a_boot_waits_for_the_next_pass_of_a_sound_copy_that_lags`, in `crates/sdk/tests/volume/takeovers.rs`, is expected to fail.
`a_copy_that_stands_still_through_a_boots_first_looks_is_stale_and_fences_nobody` shows that the owner goes on.

**Rejected.** No fix was built. Waiting out the timeout would hold back the refusal of every rolled-back disk beside a busy owner for as long.
