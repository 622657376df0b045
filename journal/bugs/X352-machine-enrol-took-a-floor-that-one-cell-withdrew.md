# `machine enrol` took a signer floor that one cell had withdrawn

Status: fixed
Found by: the second tester of the fixes to cells

**How it showed.** One cell of two enforced it, and the machine got it.

**Cause.** X292's exception asked whether any cell enforces the floor.

**Fix.** That exception holds only for a lone cell. With several, an old note asks for the order to be given again. No tester has tried it.

**Test.** `no_later_install_or_enrolment_carries_out_a_withdrawn_order`.

**What its tester tried.** The first script, which passes.

**Since then.** See [the redesign of these notes](../pending-floors.md).
