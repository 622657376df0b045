# A fenced instance's log kept successors out of the owner's directory

Status: fixed

Found by: a tester of the fix of H96, which caused it. No release has it.

**How it showed.** A fenced instance left a log. Beside a busy owner, 4 of 6 boots whose requests took 0.2 s ended `unavailable`. Nothing was lost.

**Cause.** That log never grows, so the boot took the directory for a copy that takes each file once, and did not fence.

**Fix.** The rule is gone. All 6 boots succeed.

**Tests.** `a_log_that_a_fenced_instance_has_left_keeps_no_claimant_out` and `a_copy_that_updates_its_files_less_often_than_logs_start_wins`, in
`crates/sdk/tests/volume/takeovers.rs`. The second was expected to fail, and never got past its first seed. Its lags now stay below 40 steps: from 40 on the copy
stands still for so long at the start that it is refused as `stale`, with the owner unharmed. Those lags have the tests of [J32](J32-a-lagging-mirror-is-called-stale.md).

**Cost.** H96 is open again, as in release 0.3.

**Rejected.** Counting only the present owner's logs. It is a further guard, and leaves out the mirrors that the rule also kept from booting.
