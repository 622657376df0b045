# A seat whose node never started kept a new cell at level 3

Status: fixed

Found by: a tester of the operator's tools

**Cause.** A new cell starts at level 3 (F76), and any empty seat holds the level (C21). So it went without every fix that needs level 4.

**Fix.** A leader that is itself one of the cell's first founders knows that the cell was never upgraded. It waits only for the other
founders' seats.

**Test.** `a_seat_whose_node_never_starts_does_not_hold_back_a_new_cell`, in `recovery/copies/births.rs`.

**Cost.** A spare of 0.3 that starts late cannot join such a cell, and says so.
