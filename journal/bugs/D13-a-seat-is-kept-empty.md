# Repeated elections, or a deaf voter, kept a restarted node from its seat

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** A leader that had itself elected again every 300 ms kept a joiner from ever getting a state. A voter
that spoke but did not hear kept every new voter `joining`, and an evicted joiner from ever being dismissed.

**Cause.** A finished snapshot was dropped if its term had passed. And a change of voters was complete only once every
voter that said it syncs had it on disk.

**Fix.** A snapshot past the end of the log is taken in the member's own term. What is committed is in the log of every
later leader, and nothing that the member has acked lies beyond it. Entries keep their stricter rule. A voter whose disk has
lacked the last change for 3 s, by the judge's clock, is left out as a stopped one is. A majority of all voters must still
have the change, and the cell is not called healthy until all do.

**Tests.** `crates/mesh/tests/cell/rising_terms.rs` and `dismissals.rs`.

**Cost.** None in formats. Beside a deaf voter, a change takes 3 s longer to complete than beside a stopped one.
