# A returned seat that answered half a second late was passed over

Status: fixed
Found by: the tester of the fixes to recovery

**How it showed.** W47's loss came back when that seat's answers took 0.7 s.

**Cause.** A seat that the saved plan left out got only the half second of one that is named with `--without`, and any failure of its offer was dropped in silence.

**Fix.** When a saved plan is weighed, every seat gets the full 5 s. Each step says why a seat that is left out makes no offer.

**Test.** `so_does_one_that_answers_slowly_and_then_goes_away_again`, in `crates/cli/tests/cluster/recovery/late_logs.rs`.

**Cost.** A machine that drops packets adds 5 s to each step, and 10 s to the one that sends the plan.
