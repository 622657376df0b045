# `safe-to-stop` counted a store that no successor could use

Status: fixed
Found by: a tester of the stores and their tools, on real processes

**How it showed.** One host's agent was down, and its store kept the owner's link. `safe-to-stop` allowed the owner's host to stop, and the standby then never took over.

**Cause.** With a linked owner, a count forgave a silent mesh for a minute. Also, any cell's answer stood for every cell.

**Fix.** Every count, by a tool or a peer, needs an answer of the last second from the cell that the volume's manifest names. Only the metrics wait a minute.
Telling the tool which stores lack the mesh, and asking only when the owner's host stops, would need a new message, and an owner can die during any reboot.

**Test.** `a_store_that_could_give_no_receipt_is_not_counted_though_it_has_the_head` and `the_answers_of_another_cell_get_no_store_counted`.

**Cost.** A count beside such a store takes up to three seconds. A store reads one head a second for each cell while it is counted, where it read one in all.
A volume that has moved is judged by the cell in its manifest until it is signed again.

**What its tester tried.** Its script passes. Healthy stores of either release counted in every try, also after moves and recoveries.
