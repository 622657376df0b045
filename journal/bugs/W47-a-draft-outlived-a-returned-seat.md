# `recover` kept a draft that a returned seat showed to be old

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** Two of three disks were old, and a plan was drafted without the third seat. That came back with its true disk, and `recover` was run
again, as the checklist says. It asked for signatures on the old plan, and exited 0. A deleted key signed again.

**Cause.** A saved plan stood unless one of a few listed things had changed. Every refusal of the fresh plan but one counted as "nothing new".
`recover apply` never looked at all.

**Fix.** Every step weighs the saved plan against the logs on offer, and every refusal is shown. [Logs that turn up late](../late-logs.md) has the rule
and what was rejected. A log that a named seat withholds now also counts as a witness of the others' damage.

**Tests.** `a_seat_that_returns_and_shows_the_plans_logs_old_stops_that_plan` and the rest of `crates/cli/tests/cluster/recovery/late_logs.rs`. The tester's script passes, also with
`damaged`. It was changed to wait for level 5 or higher, as were those of W48 and W49.

**What failed.** At first `recover apply` refused any log that the plan had not read. That stopped an ordinary recovery whose absent seat came up with nothing new.

**Cost.** One more round of questions in each step, which waits up to 5 s for a seat that drops packets.

**What its tester tried.** A slow link to the returned seat (X90), and a restart of that seat after the refusal (X93). Both brought the loss back, and are fixed.
