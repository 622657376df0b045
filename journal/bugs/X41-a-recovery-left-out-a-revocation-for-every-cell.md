# A recovery left out a revocation that was pending for every cell

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** An offline revocation was submitted to one cell while another was closed. That one was recovered in the same directory, and served the machine.

**Cause.** A plan read only the cell's own floors, while `status` also read `every-cell/floors`. And `order submit` wrote the latter only after a receipt.

**Fix.** Plans, and the checks of manifests, use all that the cell owes. `order submit` notes the revocation for every cell also when it gets no answer.

**Test.** `a_recovery_has_a_revocation_that_was_submitted_to_another_cell`, in `crates/cli/tests/cluster/recovery/copies/second_cell.rs`.

**Cost.** None.

**What its tester tried.** The first script passes. The fix makes a recovery carry out a withdrawn revocation that `order submit` calls not pending (X85). That has since been fixed.
