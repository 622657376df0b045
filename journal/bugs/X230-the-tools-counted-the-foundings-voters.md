# After `order voters`, `status` and `recover` misjudged a parked cell

Status: fixed

Found by: the tester of the core.

**How it showed.** With two voters parked, `recover` said that a cell of five could resume, and asked for recovery nodes in a cell of three.
`status` called that one `CLOSED` while its keepers stalled.

**Cause.** If no node had the state, the tools took the number of voters from the founding.

**Fix.** A node that waits to resume reports the rules that it goes by. Seats that have not spoken are counted against three voters, unless
a majority of more shows that nothing has changed.

**Tests.** `two_parked_voters_are_no_majority_of_a_cell_that_has_grown` and the test after it, in `crates/cli/tests/cluster/parking/recoveries.rs`.

**Cost.** One more field in a reply that is new in 0.6. Parked nodes of 0.5 report no rules, so they are still counted against the founding.

**What its tester tried.** A seat that missed the order while parked was judged rightly. A paused one found X312.
