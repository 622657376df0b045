# A lost cell or an unlaunched volume blocked the counts

Status: fixed
Found by: a tester of the operator's tools

**How it showed.** After `cell give-up --lost`, every count exited 2 and the group could never be drained again. A volume that was created and not launched made every
stop unsafe.

**Cause.** One volume's error failed its whole batch. And a record that nobody had claimed counted as a live volume with no copies.

**Fix.** In [one survey](../one-survey.md), each head has its own outcome. A volume that was lost with its cell is left out, and so is an unclaimed one unless a store is
frozen for it. Any other trouble is one row.

**Test.** `neither_an_unlaunched_volume_nor_one_of_a_lost_cell_holds_up_the_others`

**Cost.** A lost cell's volumes keep their room, since no cell will ever tell the stores to delete them.

**What its tester tried.** A volume that was created and never launched blocked no stop. A lost cell was not tried.
