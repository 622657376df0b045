# `volume versions` left out volumes in transit, and exited 0

Status: fixed

Found by: the third tester of the operator's tools, in passing. It is in release 0.5.

**How it showed.** The runbook raises a floor once it shows no old version, which would have stopped such a volume's program.

**Cause.** No cell counts a volume in transit as live.

**Fix.** It prints what it has counted, and exits 3, as it does when a cell is down.

**Test.** `no_cell_is_called_empty_while_a_volume_is_on_its_way_in`.

**Cost.** It exits 3 during a drain.

**What its tester tried.** It exits 3 for a volume that was on its way to a lost cell, and 0 after the `order resend-all` that the give-up
asks for.
