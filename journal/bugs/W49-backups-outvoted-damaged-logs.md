# Old backups beside damaged logs needed no `--accept-damage`

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** Every voter's log was cut. Backups from before a rolling restart were copied in beside them, and `recover` then made a lossy plan with no flag.

**Cause.** The intact logs were asked to make a plan by themselves. They were of replaced members, and so a majority of their own old voters. The same mistake let
such logs, if ended, pass for proof that no write was missing.

**Fix.** Intact logs, and final ones, are counted against the voters of the log that the plan chooses.

**Test.** `logs_of_replaced_voters_vouch_for_no_later_log`, in `crates/succession/tests/planning.rs`. The model of logs runs the same function, and found nothing.

**Cost.** None. Backups with no readable later log beside them still look like an earlier power cut, which is [K101](K101-a-recovery-from-old-logs.md).

**What its tester tried.** Reading the new count gave no variation to try.
