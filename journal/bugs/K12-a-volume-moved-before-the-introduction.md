# A volume moved to a cell that its own had not been told of

Status: fixed
Found by: a tester of the fixes

**How it showed.** `cell install` could not reach the first cell, and warned. A volume was then moved to the new cell. A revocation from an older directory exited 0,
and the machine claimed that volume.

**Cause.** A move compared only the floors of that moment. Without the old cell's record, nothing showed a later revocation that it had missed a cell.

**Fix.** A move is refused while the old cell lacks that record, if the new cell has signed its own record of the old, or `elders.json` lists it.

**Test.** `no_volume_moves_to_a_cell_that_its_own_has_no_record_of` in `crates/cli/tests/cluster/recovery/copies/late_revocations.rs`.

**Cost.** Such a move needs `cell install` first. The exception for cells with no such records left a gap, which K14 closed.
