# A floor that became pending after the signatures was raised in silence

Status: fixed, and never released. A limit remains.

Found by: a reader of the code, and then shown on real processes

**How it showed.** A revocation was withdrawn from another directory. After the holders had signed and confirmed a plan, it was submitted again, and so became pending.
`recover apply` then revoked the machine for ever, and said nothing. Release 0.4 had asked first, and that question's test went with it.

**Cause.** The plan's mark replaced the question, but an activation also raises whatever has become pending since the plan was made.

**Fix.** `recover apply` and `cell install` name each floor that they raise beyond what was signed.

**Rejected, on paper.** Refusing to activate. A revocation that is given during a recovery must bind the successor from its first moment, and should not cost a new plan.

**Limit.** The holders never see such a floor. Only the operator who made it pending was told that a recovery would carry it out.

**Test.** `one_that_is_submitted_after_the_confirmation_is_named_as_it_is_carried_out`, in `crates/cli/tests/cluster/recovery/spent_orders.rs`.
