# `recover` passed over a half confirmed successor that alone had a write

Status: fixed

Found by: the tester of the new rule for successors.

**How it showed.** The seat with the only whole old log was lost. `recover` advised `--accept-damage`, and a deleted key signed again. Release 0.5 kept the write.

**Cause.** Since X46, such a successor is not presumed. The flag that the old logs needed also waived the comparison with it, and `--go-on-from` could not choose it.

**Fix.** While most of a successor's founders have its logs, no flag accepts a plan that holds less. `--go-on-from` chooses any such successor.

**What failed.** The model showed that this alone can force a loss, since two plans that rest on one damaged log each put the other in doubt.
So `--abandon` is allowed if the marks show the new plan's logs to be the later ones.

**Test.** `an_unconfirmed_successor_that_alone_has_a_write_is_not_passed_over`, in `crates/cli/tests/cluster/recovery/late_logs.rs`.

**Cost.** None.

**What its tester tried.** Keeping the flag on every run found X311.
