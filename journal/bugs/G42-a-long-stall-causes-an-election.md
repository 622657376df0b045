# A stall of the whole network for over a second caused an election

Status: fixed
Found by: a tester of the fixes to membership

**How it showed.** Stalls of 1.2 s and 2 s raised the term every time, and 0.5 s never did. No call failed. Release 0.3 does the same.

**Cause.** After 1 s the leader stepped down, its followers gave it up, and every link closed. Each saw what it would see if it alone
were cut off. The links then came back in any order.

**Fix.** A member that had a leader, and has heard no voter for 800 ms, waits the stall out (`consensus/stall.rs`). It neither campaigns
nor doubts the leader for its absence. That costs nothing while it hears nobody, and the followers of a leader that alone is cut off still
hear each other. A leader in that state *rests* where it used to step down: it sends no heartbeat of Raft's, names no leader, proposes
nothing and grants votes. It goes on in the same term once it hears a majority. To Raft that is only a slow leader, so no rule changes.

The wait ends 100 ms after the leader is back, or after its machine is linked and it is not heard. It ends at once if a voter asks for a
pre-vote, and in any case 1.5 s after another voter is heard. That is a little over the longest time between two dials.

**Tests.** `crates/mesh/tests/cell/far_links.rs` has stalls on both sides of each timeout, links that come back last to the leader, and
leaders that are really lost. The simulator's `a_stall_of_the_whole_network_causes_no_election` now goes up to 5 s. The hostile leader
of `rising_terms.rs` must now also reset its links to end its term, and the test checks that it does.

**Cost.** A leader whose machine is lost *during* such a stall is replaced up to 1.5 s later than before. Nothing tells it from one whose
links are the last to be dialled. Writes do not wait for that, and boots do. No format changes. A voter of an older release still
campaigns after a stall.

**Not enough, on paper.** Only keeping the leader's term. Two followers whose link is back first would still elect one of themselves.
