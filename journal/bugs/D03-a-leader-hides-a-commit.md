# A leader's host stopped every write by hiding one commit

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** The leader committed an entry with a bare majority, and its host then let out only heartbeats. No write
was acked for 10 s. In a cell where nothing booted, the same host kept a restarted node from its seat for good.

**Cause.** One peer that was ahead made a voter stop serving. And only a late submission made anyone judge the leader, so
it could hold up everything else.

**Fix.** A voter that is stuck goes on serving while a majority that it hears is no further than it is. Its acks never
depended on being up to date: they rest on the round's votes. And a voter that has waited 200 ms for an entry makes an
empty submission, which the usual race then judges. It waits for an entry when a peer is ahead, a change of voters is
open, or one of its own opinions calls for a change. The count starts afresh only with an entry. A sound leader just
commits the submission, so no newcomer's host can unseat one this way.

**Tests.** `crates/mesh/tests/cell/hidden_commits.rs`. The simulator's leader has the tactic (`hide_a_commit` in
`progress/ploys.rs`). With the old rules planted it stops writes in 18 seeds of 18. Without them the longest wait is 16 ms.
The earlier trials could not find it, since their programs boot all the time, and every boot starts a race.

**Cost.** While a wait lasts that the leader cannot end, such as for a dead voter whose only spare is in the wrong zone,
each voter adds up to five empty entries a second to an idle log. No format changes. Cells below level 3 have neither the
fault of the first kind nor any race.

**Found afterwards.** `hostile_candidates_neither_hold_up_an_election_nor_keep_winning` failed at seed 14, with a write that
waited 92 ms. In an election two well voters learned of a commit from a vote, and the third, which held the entry, ignored
their word because its term had passed. A member now takes such a word for entries that its log already holds.
