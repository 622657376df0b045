# A drain signed an order for any id that its cell listed

Status: fixed, but for the two limits below
Found by: a model that read rule 9 of [the model of many cells](../many-cells-model.md), which no search covers

**How it showed.** A cell's key writes to another cell only with the operator's order, which confines a compromised cell to the volumes that it was given.
But `cell drain`, `rebalance` and `retire` took the ids for their orders from the old cell's own list.

1. A volume moves from honest cell B to honest cell C. B keeps a redirect, and the host keeps the manifest that names B.
2. Compromised cell A lists that id as its own, and the operator drains A into B. For a rebalance, A need only report many volumes.
3. A sends a record of its own making, with a higher count of moves. B puts it in place of the redirect, and the old manifest boots there on an old disk.

A tombstone that A plants in this way would also swallow the true record, if that is later moved there. Both follow from `arrival` in `state/imports.rs`. Neither was run
with a forged list.

**Fix.** A volume passes if the register places it in the old cell, as for a move by name. For any other, every cell must answer. None may keep it or have destroyed it,
and each redirect must lead to the old cell. Otherwise nothing moves.

**Cost.** Each plan reads the whole register once, which was not measured. A directory that lacks names cannot drain while any cell is down.

**Limits.** An id that no answering cell has a record of still passes. So a compromised cell can plant a record for a name that it foresees, or for one that was
lost with its cell. And a register that has missed a move still vouches for the cell that the volume left, as it does for a move by name.

**Test.** `no_order_names_a_volume_on_the_word_of_its_cell_against_anothers`. Tombstones in another cell stand in for the lie.
