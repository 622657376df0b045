# Withdrawing another order dropped a wanted revocation

Status: fixed
Found by: the tester of the fixes to recovery

**How it showed.** A revocation and a permit with one number got no receipt. `order withdraw`, meant for the permit, deleted the pending revocation.

**Cause.** The fix of Q02 took the number for what the operator meant. X95, X96 and X98 came of the same deletion.

**Fix.** The deletion is gone. Before it is sent, a withdrawal puts every floor that is pending for its cell in question, whatever its number, and names its files.
A recovery or a founding stops at such a floor until it is given again or deleted. So a wrong note costs a question, and never a revocation.

**Rejected, on paper.**

- Deleting only when no other order has the number. The directory does not know the orders that were signed elsewhere.
- Recovering without the floor. A revoked node's machine could get the new cell's secret.
- Stopping `order reconcile` too. It is the documented way to give a pending order again, and it lists each one and asks.

**Test.** `a_withdrawal_drops_no_revocation`, in `crates/cli/tests/cluster/recovery/spent_orders.rs`.

**Cost.** Taking a mistake back needs the files deleted, as in release 0.5. A recovery may need one more command. A damaged floor's file stops `order withdraw`, and is named.
