# The simulator took a halt order for expired though a host had turned its clock back

Status: fixed
Found by: a long run of the simulator, at seed 14506

**How it showed.** "Node 5 halted, though the roots did not want that". The fault was the check's, and the node was right.

**Cause.** The check replays the roots' order once a node's clock is 26 hours past its reading when the order was drafted. Here the host
had turned the clock back by eight hours just after the node's last poll. The node dated its challenge by the reading that it had been
told, and the check by the new one. So by the node's clock only 18 hours had passed.

**Fix.** The check dates the draft by the later of the two (`lab/sim/src/operator/misuse.rs`). They differ only between a jump back and
the next poll. `a_halt_order_that_a_host_can_keep_is_caught` still catches an order that never expires.

**Cost.** None.
