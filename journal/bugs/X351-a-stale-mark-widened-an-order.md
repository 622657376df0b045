# A stale mark widened a later order for one cell to all

Status: fixed
Found by: the second tester of the fixes to cells

**How it showed.** A lone cell's revocation was withdrawn and deleted. Given later with `--cell`, it was owed by every cell. It came with X290's fix, and is in no release.

**Cause.** The mark counted again once the floor's file was back.

**Fix.** An order that makes the file anew removes the mark first. A merge that brings the file back does not. No tester has tried it.

**Test.** `no_old_note_or_mark_of_a_lone_cell_changes_a_later_order`.

**What its tester tried.** The first script, which passes.

**Through merges.** Since [the redesign of these notes](../pending-floors.md) there is no mark: the scope is in the file's name.
The test is `no_merge_widens_an_order_or_calls_an_enforced_one_withdrawn`.

**What the tester of the latest fix tried, before any later mending.** Its script passes. A revocation for all cells that is withdrawn in both, and given again to one, stops the other's recovery. One that was submitted to a single cell, withdrawn there and given again there is revived for all (X453).
