# A floor that became pending after the signatures was raised in silence

Status: fixed

Found by: a reader of the code, and then shown on real processes

**How it showed.** A revocation was withdrawn from another directory. After the holders had signed and confirmed a plan, it was submitted again, and so became pending.
`recover apply` then revoked the machine for ever, and said nothing. Release 0.4 had asked first, and that question's test went with it.

**Cause.** The plan's mark replaced the question, but an activation also raises whatever has become pending since the plan was made.

**Fix.** `recover apply` and `cell install` name each floor that they raise beyond what was signed.

**Rejected, on paper.** Refusing to activate. A revocation that is given during a recovery must bind the successor from its first moment, and should not cost a new plan.

**Test.** `one_that_is_submitted_after_the_confirmation_is_named_as_it_is_carried_out`, in `crates/cli/tests/cluster/recovery/spent_orders.rs`.

## The withdrawn order was still carried out

Naming it stopped nothing, and the holders never saw it. The cause was that of K08: a floor's file does not say which order it rests on.

**Fix.** `cells/CELL/pending-orders` names that order, for as long as no other command has asked for the floor. A floor with no note stays pending, so a crash or a merge drops no revocation.

- `order withdraw` removes the floor if it uses up that very number, with a key that could have given the order.
- A plan, and the activation, stop if the logs end in that order's withdrawal, or if it was submitted after its number had been used. The operator deletes the file, or gives a new order.

K08's notes were read in four places and merged, and asked about every order with no receipt. These are read by the recovery alone, and only on evidence.

**Rejected.** Stopping for an order that another has merely overtaken. It is still wanted, and a leaked limited key could bring that about.

**Tests.** `but_it_is_not_carried_out_if_it_had_been_withdrawn` and `after_any_withdrawal_a_recovery_waits_for_the_operators_choice`, in the same file.

**Cost.** One more kind of file. With no evidence a floor stays pending, and is marked for the signers: if it never got a number, if it was sent from here and withdrawn elsewhere before further orders, or if a new cell takes it.

## Removing the floor was a wrong guess

`order withdraw` names no order, so it also removed wanted revocations. It now removes none, and a recovery or a new cell stops at whatever was pending at a withdrawal.
See [X94](X94-a-withdrawal-dropped-a-wanted-revocation.md).

**Since then.** See [the redesign of these notes](../pending-floors.md).

**What the tester of the latest fix tried, before any later mending.** The scripts of X250, X251, X290, X291 and X352 pass, X291's by stopping at the refusal as its file says, and a recovery stops at a withdrawn revocation. Deleting the files that a withdrawal names leaves nothing pending. A submitted revocation for all cells is lost if its dead cell's folder is deleted (X454).
