# A move stayed open while the old cell's leader could not reach the new cell

Status: fixed

Found by: a tester of the core.

**How it showed.** With one firewall rule missing on the leader's machine, moved volumes were served by neither cell. The move
ended as soon as that node was stopped.

**Cause.** Only the leader sent batches, and a failed delivery is no ground for replacing it.

**Fix.** Every voter sends a batch that has been open for a second, once a second. From level 4 it passes the receipt to
the leader, which checks it again. That travels as an `AdminReply` with the number 0, which no request has.

**Test.** `a_move_ends_though_the_leader_cannot_reach_the_new_cell` in `crates/mesh/tests/cell/moves.rs`.

**Cost.** Every voter signs and logs a stuck move. Below level 4 the volumes arrive and are served, but the old cell lists
the move as open until its leader has had a receipt.

**Not built.** A handover after failed deliveries. It would not help against a leader whose host is hostile.
