# Below level 5, a power cut and one spoilt block lose an acked frame in silence

Status: partly fixed (a cell of 0.4 has it until its upgrade is over)
Found by: [the search of the node's log](../node-log.md#the-search)

**Cause.** In 0.4's layout each frame is written over the last one's trailer, and there are no marks. Every founding began at level 4, since an offer does not say what its node reads, and stayed there while a founder was dead.

**Fix.** Founders with the same image read the same level. So a new cell whose offers all have the bootstrap node's image starts at that node's level, and never writes the old layout.

**Test.** `a_new_cell_has_them_from_its_first_checkpoint`, in `crates/mesh/tests/cell/marks.rs`. The simulator's test of a founder with no secret had relied on a coin that chose a recovery with all three seats. It now asks for one.

**What no fix can reach.** Until the last node of a cell of 0.4 is upgraded, any node may go back, and the cell may be recovered on 0.4. So its logs must be ones that 0.4 reads, and the bytes that a torn write has destroyed are gone.
The same holds for a recovery of such logs that leaves a seat empty. `status` names the seats that hold a cell there.

**Cost.** None.

**What its tester tried.** Foundings with a dead or paused founder, with tools of 0.5, and with one founder of 0.5. Each parked, resumed and was recovered with no loss. Most tests no longer pass through the rise from level 4.
