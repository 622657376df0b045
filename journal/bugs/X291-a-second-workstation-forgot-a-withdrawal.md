# A second workstation forgot a withdrawal at a give-up

Status: fixed
Found by: the tester of the fixes to cells

**How it showed.** It had merged a pending revocation, and merged again only after the first had withdrawn it and given the cell up. Its next cell had the revocation.

**Cause.** X251's first fix still set the notes aside, so no merge found them.

**Fix.** X251's second fix, which keeps them.

**Test.** `a_new_cell_waits_at_a_revocation_that_was_withdrawn_in_a_given_up_one`.
The tester's script expects the founding to go ahead, and now stops at its refusal.
