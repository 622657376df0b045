# A plan that had been disproved was carried out once its witness was gone

Status: fixed
Found by: the tester of the fixes to recovery

**How it showed.** A returned seat made `recover` refuse. Its machine then rebooted, and the next `recover` went on with the first plan. A deleted key signed again.

**Cause.** Nothing on file said what had been seen.

**Fix.** `objection.json` names the plan and the seats whose logs may keep more. `recover` then waits for those seats, and doing without them takes `--without` and a new plan.

**Rejected.** Removing the plan. It is what remembers a generation that holders have signed, and a sent one cannot be removed.

**Test.** `so_does_one_that_answers_slowly_and_then_goes_away_again`, in `crates/cli/tests/cluster/recovery/late_logs.rs`.

**Cost.** One more file, which goes with the plan.
