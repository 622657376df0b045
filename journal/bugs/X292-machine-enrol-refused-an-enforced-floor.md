# `machine enrol` refused a signer floor that the cell enforces

Status: fixed
Found by: the tester of the fixes to cells

**How it showed.** The floor was withdrawn and given again, and a merge brought the old note back. It came with X250's fix, and is in no release.

**Cause.** That check lacked the others' exception for a floor that is enforced.

**Fix.** It has that too.

**Test.** `no_old_note_or_mark_of_a_lone_cell_changes_a_later_order`.

**With several cells.** Since [the redesign of these notes](../pending-floors.md), a note says which cell enforces a floor, and the exception is gone.
The test is `no_merge_widens_an_order_or_calls_an_enforced_one_withdrawn`.

**What the tester of the latest fix tried, before any later mending.** Its script passes. If release 0.5's tools or an unmerged directory give the withdrawn floor again, `machine enrol` still refuses it (X456).
