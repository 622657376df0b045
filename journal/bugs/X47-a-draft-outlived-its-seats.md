# `recover` never asked a seat that was listed after its draft

Status: fixed
Found by: a tester of recovery

**How it showed.** A plan was drafted from an old config. The config was corrected, and the missing seat offered the only sound log. `recover` kept the draft, and lost a deletion.

**Cause.** It asked the seats of the saved plan.

**Fix.** It asks those of the config, and drafts again if they differ from an unsent plan's.

**Test.** `a_seat_that_is_listed_after_the_draft_is_asked_too`, in `crates/cli/tests/cluster/recovery/late_logs.rs`.

**Cost.** A change to the config's seats voids the signatures of an unsent plan.
