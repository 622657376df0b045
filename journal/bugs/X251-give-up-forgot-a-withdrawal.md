# `cell give-up` forgot a withdrawal

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** A revocation was withdrawn in a cell, which was later given up. The next cell was founded with it.

**Cause.** Later cells inherit a given-up cell's floors, but its notes of withdrawals were set aside.

**Fix.** `cell give-up` waits until the operator has deleted the floor or given it again. So does a merge that would take such a floor of a cell that has been given up here.
Keeping the notes was rejected: no new order could clear one, and `status` shows no such cell.

**Test.** `no_withdrawn_revocation_outlives_its_cell`, in `crates/cli/tests/cluster/placement/pending_floors.rs`. The tester's script expects `give-up` to succeed, and now stops at its refusal.

**Cost.** None.
