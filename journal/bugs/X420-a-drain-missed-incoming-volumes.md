# A drain called a cell empty while a volume was on its way in

Status: fixed

Found by: the third tester of the operator's tools. It is in release 0.5.

**How it showed.** A move into the cell was stuck. The drain exited 0, and the volume later became live in the drained cell.

**Cause.** A drain looked only at the cell's own records and moves. A retirement also awaited the other cells' moves.

**Fix.** Both share that wait. For a sender that is down, the drain compares the register with the cell's records.

**Test.** `no_cell_is_called_empty_while_a_volume_is_on_its_way_in`.

**Cost.** Up to 3 s more for each round of a drain while another cell is down. Nobody can see a dead cell's move that the register lacks.

**What failed.** The first version asked every cell, even those that `--to` leaves out, which P141 forbids. The register now speaks for those too.

**What its tester tried.** A stuck move also stops a drain whose `--to` leaves the sender out. A retired volume and a withdrawn offline move
stop none.
