# A voter whose removal was pending showed no obstacle to a restart

Status: fixed
Found by: a tester of the operator's tools, by reading

**How it showed.** After `remove-seat` with no spare running, the node kept its vote and reported that it could restart. A removed seat admits
nobody, so a crash would have left the cell a voter short.

**Cause.** The obstacles covered only the host's files and the floors.

**Fix.** Such a node reports `seat_removed`, so `status` warns and `TallyguardCannotRestart` fires.

**Test.** `a_voter_whose_removal_is_pending_says_that_it_would_not_come_back` in `crates/mesh/tests/cell/voter_stops.rs`.

**Cost.** A new variant in a node's status, which tools of 0.3 cannot read. So it is reported only at level 4.
