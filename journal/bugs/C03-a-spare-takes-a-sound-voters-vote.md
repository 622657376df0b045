# A spare took a sound voter's vote

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** A voter's link to the leader came back after 3 s, and at 9 moments of 20 the spare got its vote. The
hosts of a leader and a spare could do that on purpose, with a half-mended link or a fast clock, and then close the cell.

**Cause.** The leader asked for a majority's word only while its own link to the voter looked poor at that instant. And
a voter that named no leader counted as unhealthy, though it lacked only that link.

**Fix.** Each voter counts for itself how long another has failed (`failing_voters.rs`): it is silent, behind or not
syncing, or names no leader while its link to the judge is poor too. After 3 s it sends `Opinion::Fails`, and the leader
needs a majority's. The count stands still without a leader, and does not start afresh, so resetting a link gains nothing.
The same kind was in an order for fewer voters, where the leader left out whom it alone found unhealthy, and could take
a spare in their place. It now takes no spare while such a voter exists.

**Tests.** `crates/mesh/tests/cell/given_votes.rs`, and in `levels.rs` that a paused, deaf or stalled voter is still
replaced at each level. The simulator's leader has both tactics (`progress/ploys.rs`). With the old rule planted, they
take a well voter's vote in 18 and in 7 seeds of 18.

**Cost.** The opinion is new at level 4, since release 0.3 would close the link on it. Until a cell is at that level, its
leader has the better count, which ends the accident, but a hostile one can still use its clock. A voter that was cut
from the leader and then stops is replaced after 3 s, and not at once.
`a_leader_cannot_give_away_the_vote_of_a_voter_that_the_others_reach` expected the latter, and now checks both sides of
the 3 s. An order for fewer voters may wait for a link to mend.

**Rejected.** Judging only by whether a voter keeps up. In an idle cell a deaf voter does, and would keep its vote.

**Still open, below level 4.** `known_issue_below_level_4_a_leader_with_a_fast_clock_gives_a_sound_voters_vote_away` is expected to fail.
Nodes of 0.3 tell only which links are poor. Demanding that of a majority would leave a deaf voter, or one whose disk has failed, in its
place. Nor would it help: while the level is 3, a hostile host may run a node of 0.3, which leads by the old rule.

**Since 0.5.** [No node or tool runs with a cell below level 4](../oldest-release.md), so the open part and its test are gone. It is a hazard of the upgrade to 0.4.
