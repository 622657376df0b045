# A revocation missed a cell whose charter came late

Status: fixed

**How it showed.** The model of many cells found it. `order revoke-machine` chose its cells before its question, and read the charters
again afterwards to see whether it had missed one. A cell whose charter arrived in between counted as known, got no order, and the command exited 0.

**Fix.** The last check is given the cells that had the order, and fails for any other that is founded.

**Test.** `a_revocation_does_not_succeed_without_a_cell_whose_charter_arrives_meanwhile`.
