# A recovery carried out an order that was withdrawn from another directory

Status: replaced by a simpler rule
Found by: a developer, as what K02 left

**How it showed.** A revocation was signed offline, and withdrawn. A directory that had seen none of that submitted it in an outage. It became
pending, and the recovery revoked the machine.

**Cause.** A floor's file does not say which order it rests on, so nothing could compare it with the logs.

**Fix.** `order submit` notes the order in `submitted/` before it writes the floor. If the logs have used its number and lack its floor, the plan is refused.
The error names a file to delete for either choice. The same check runs on the signed view before an activation, and when a new cell takes its floors.
A merge takes the notes along.

A cell that is down or given up shows nothing, and a new cell at first took its noted floors unasked. Now any noted floor with no receipt
stops the founding with the same choice. The runbook keeps a given-up cell's notes, since deleting one means "have it all the same".

An online order that was sent and got no receipt has a note already, in `unanswered/`, also from release 0.3. The same checks now read those.

**Rejected, on paper.** Leaving the order out unasked. A thief can forge the log that says so, and an order that another only overtook is still wanted.

**Tests.** The last five in `crates/cli/tests/cluster/recovery/spent_orders.rs`, of which the last shows that a valid order raises no question. In
`copies/late_revocations.rs`, `a_cell_founded_while_another_is_down_takes_no_withdrawn_revocation_unasked`, which tries both choices, and the two after it.

**Cost.** One new kind of file, and one more step in such a recovery. A forged log can cause that step, but drops nothing. A valid order
that is pending in an outage can cost that step too, if a cell is founded before it has a receipt.

**What stays pending by design.** A floor whose online command sent no order has no number, so nothing can withdraw it. And once a later command here
has found an online order void, it says that the floor is still pending, and names the file to delete (B06).

**Since then.** [N04](N04-status-hid-a-pending-revocation.md) deleted the notes, the question and these tests. A withdrawal leaves a floor pending, and the plan marks it for the signers.
[Q02](Q02-a-late-pending-floor-was-raised-in-silence.md) has since brought back a narrower note, with which a withdrawal reaches its floor.
