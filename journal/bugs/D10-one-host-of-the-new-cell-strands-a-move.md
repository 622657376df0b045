# One host of the new cell kept moved volumes out of service

Status: fixed

Found by: the review of release 0.3, by reading, and then on real processes.

**How it showed.** The first seat's host answered each batch with an old receipt. `order move` exited 3 each time,
the volume was served by neither cell, and no log said why.

**Cause.** The sender tried the addresses in one order, and stopped at the first reply in the shape of a receipt.

**Fix.** Every address is sent every batch, on its own queue, and a receipt for something else is logged. In the new cell
the copies share one entry. The leader's host there could also close its port and use up its followers' allowances, so each
verified batch has an allowance of its own, and a follower turns away by itself what the cell would refuse.

**Tests.** `a_host_that_answers_with_a_false_receipt_strands_no_move` in `crates/cli/tests/cluster/middleman/moves.rs`, and
`no_flood_at_a_follower_crowds_out_an_import` in `crates/mesh/tests/cell/moves.rs`.

**Cost.** A batch crosses between the cells once for each seat. One key's stuck moves can hold about 256 threads, not 16.

**Not built.** Starting at the next address each time. A silent host would still cost a whole timeout, and that now grows.
