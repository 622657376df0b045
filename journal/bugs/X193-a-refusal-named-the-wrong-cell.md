# A recovery's refusal named the wrong cell

Status: fixed

Found by: the third tester of SQL's fixes. The fix of X144 caused it.

**How it showed.** A new order to that cell did not lift it.

**Cause.** It named the cell that was being recovered.

**Fix.** It names the one in which the order was withdrawn.

**Test.** `a_recovery_stops_at_a_revocation_that_was_withdrawn_in_another_cell`, in
`crates/cli/tests/cluster/recovery/copies/second_cell.rs`.

**Cost.** None.

**What its tester tried.** An order to the cell that is now named, which freed the recovery.
