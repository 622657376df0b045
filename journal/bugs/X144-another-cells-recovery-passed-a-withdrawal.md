# Another cell's recovery carried out a withdrawn revocation

Status: fixed

Found by: the second tester of the recovery's fixes. It was the rest of X95.

**How it showed.** A mistaken revocation reached neither cell, and was withdrawn in one. The other had lost power, and its recovery revoked
the machine.

**Cause.** A cell with its own pending file looked only at its own notes.

**Fix.** A withdrawal in any cell puts a revocation in question in all.

**Test.** `a_recovery_stops_at_a_revocation_that_was_withdrawn_in_another_cell`, in
`crates/cli/tests/cluster/recovery/copies/second_cell.rs`.

**Cost.** None.

**What its tester tried.** Its script, and the advice in the refusal, which found X193.
