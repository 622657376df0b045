# After a recovery in too few zones, no restarted node got its seat back

Status: fixed
Found by: a tester of the core

**How it showed.** A cell was recovered on two machines of one zone. The machine of its vacant seat came back, and stayed `joining`.
One more crash closed the cell. No data was lost. Release 0.3 does the same.

**Cause.** A recovery may seat half or more of the voters in one zone. The leader took only sets of voters that survive a zone, so it
refused even the seats that already voted.

**Fix.** If no set survives a zone, the leader takes one whose fullest zone is no fuller than now (`reconciler.rs`). That alone would
have left the cell crowded for good, since a cell with every voter well changed nothing. So such a cell now also takes a spare, once
that lets it survive a zone.

**Test.** `a_cell_that_was_recovered_in_one_zone_takes_back_each_node_and_spreads_out_when_it_can` in
`crates/mesh/tests/cell/membership.rs`.

**Cost.** None in formats. In a crowded cell, a well voter can lose its vote to a spare of another zone.
