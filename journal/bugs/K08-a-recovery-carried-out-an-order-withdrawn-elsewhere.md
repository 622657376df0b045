# A recovery carried out an order that was withdrawn from another directory

Status: partly fixed (a new cell, while the order's own cell is down, still takes it)
Found by: a developer, as what K02 left

**How it showed.** A revocation was signed offline, and withdrawn. A directory that had seen none of that submitted it in an outage. It became
pending, and the recovery revoked the machine.

**Cause.** A floor's file does not say which order it rests on, so nothing could compare it with the logs.

**Fix.** `order submit` notes the order in `submitted/` before it writes the floor. If the logs have used its number and lack its floor, the plan is refused.
The error names a file to delete for either choice. The same check runs on the signed view before an activation, and when a new cell takes its floors.
A merge takes the notes along.

**Rejected, on paper.** Leaving the order out unasked. A thief can forge the log that says so, and an order that another only overtook is still wanted.

**Tests.** The last three in `crates/cli/tests/cluster/recovery/spent_orders.rs`, of which the last shows that a valid order raises no question. And the last
in `copies/late_revocations.rs`.

**Cost.** One new kind of file, and one more step in such a recovery. A forged log can cause that step, but drops nothing.

**What is left.** A cell that is founded while the order's own cell is down has no evidence, and takes the floor, as it must a valid one. A floor that was left pending by
an online command, or by release 0.3, has no note. It stays pending after a withdrawal, as the runbook says.

**Expected to fail.** `known_issue_a_cell_founded_while_another_is_down_takes_no_withdrawn_revocation`, in `copies/late_revocations.rs`.
