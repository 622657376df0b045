# Far voters split their votes when the leader died

Status: fixed
Found by: the second check of the promises

**How it showed.** With voters a round trip of 90 ms apart, an election took two to five terms. A boot then took over a second, and
7 of 207 failed with a timeout of 4 s. Running programs went on. Release 0.3 does the same.

**Cause.** A candidate's turn was 15 ms, and a backer waited 30 ms, both less than the delay. So both survivors stood.

**Fix.** Each link's *lag* is the age of its last echo, less the 20 ms that an echo may wait for a heartbeat (`links.rs`). It falls at
once and rises by 2 ms an echo, so a stall does not show in it. Every wait of an election grows with the lag within which a majority
answers (`consensus/election.rs`). The last leader is left out of that majority, since a voter beside it would otherwise think that
the rest were near too. A minority cannot raise a majority's lag, and it counts up to 250 ms at most.

**Test.** `far_voters_replace_their_leader_in_one_term` in `crates/mesh/tests/cell/far_links.rs`, for round trips of 20 to 200 ms.

**Cost.** None in formats, and next to none between near zones, where the lag is about zero. Among far voters, a first candidate that
cannot win holds up the second for about a round trip more. A cell below level 3 has no echoes, and keeps the old waits.

**Rejected, on paper.** Having a voter drop its campaign when it backs a better rank. Its retry after 80 ms still comes before the
winner's request for votes, so the waits had to grow anyway.
