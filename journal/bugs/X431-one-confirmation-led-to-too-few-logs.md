# One confirmation took the cell on to a successor with too few logs

Status: fixed

Found by: a tester of recovery.

**How it showed.** It had opened on two seats, and one of those was lost. Two old logs were whole, but `recover` went on unasked, and was stuck.

**Cause.** The tool weighed the successor against the old logs, and never asked whether its own were there.

**Fix.** If the nodes that run show too few, `recover` waits for any silent seat that could help, and then plans from the old logs. The holders' records refuse that plan if a quorum did confirm.
Under a waiver or after a refusal it asks the operator. With no node running it still goes on, as in 0.5, and [`--abandon` leads back](X430-a-waiver-went-on-to-no-log.md).

**Test.** `one_confirmation_does_not_take_the_cell_on_to_too_few_logs`, in `crates/cli/tests/cluster/recovery/unconfirmed.rs`.

**Cost.** None.

**What its tester tried.** Its script passes. A directory without the sent plan still reaches that dead end after a holder's refusal, and cannot go back (X473).
