# A mistaken pending floor hid a colleague's lower one from a merge

Status: fixed
Found by: the tester of the fixes to recovery

**How it showed.** A mistaken floor of 20 was pending here, and a wanted one of 2 in a colleague's directory. The merge took nothing, and taking back the 20 left no floor.

**Cause.** The merge compared the highest floors, though a pending one can still be deleted.

**Fix.** It takes floors one by one: each cell's, those for every cell, and those of former cells.
The tester's script passes, but only because its `order reconcile` gives the 20 again. A copy that first deletes that file ends with the floor of 2.

**Test.** `a_higher_floor_that_is_only_pending_hides_none_of_the_copys`, in `crates/cli/tests/cluster/recovery/copies/merges.rs`.

**Cost.** A merge also asks about a floor that is below one on file.
