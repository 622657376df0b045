# `machine enrol` refused a signer floor that the cell enforces

Status: fixed for a lone cell; with several, give the order again (X352)
Found by: the tester of the fixes to cells

**How it showed.** The floor was withdrawn and given again, and a merge brought the old note back. It came with X250's fix, and is in no release.

**Cause.** That check lacked the others' exception for a floor that is enforced.

**Fix.** It has that too.

**Test.** `no_old_note_or_mark_of_a_lone_cell_changes_a_later_order`.
