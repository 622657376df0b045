# `machine enrol` refused a signer floor that the cell enforces

Status: fixed
Found by: the tester of the fixes to cells

**How it showed.** The floor was withdrawn and given again, and a merge brought the old note back. It came with X250's fix, and is in no release.

**Cause.** That check lacked the others' exception for a floor that is enforced.

**Fix.** It has that too.

**Test.** `no_later_install_or_enrolment_carries_out_a_withdrawn_order`.
