# A confirmed successor that lacked a receipted order was activated in silence

Status: partly fixed. The loss is named, but a quorum's confirmation cannot be undone

Found by: a tester of recovery, as a lead.

**How it showed.** The receipt was merged in once a quorum had confirmed. `recover` exited 0 with no word of it.

**Cause.** Receipts were checked only while there was a way back.

**Fix.** It is treated as a log that turns up late is. `recover` names the order and stops, and goes on with `--accept-damage`.

**Test.** `once_a_quorum_has_confirmed_such_a_one_the_operator_must_accept_the_loss`, in `crates/cli/tests/cluster/recovery/unconfirmed.rs`.

**Cost.** None.
