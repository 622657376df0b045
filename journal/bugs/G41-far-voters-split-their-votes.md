# Far voters split their votes when the leader dies

Status: open
Found by: the second check of the promises

**How it shows.** With voters a round trip of 90 ms apart, an election takes two to five terms. A boot then takes over a second, and
7 of 207 failed with a timeout of 4 s. Running programs go on. Release 0.3 does the same.

**Cause, by reading.** A candidate's turn is 15 ms, and a backer waits 30 ms, both less than the delay. So both survivors stand.

**Test.** `known_issue_far_voters_need_several_terms_to_replace_their_leader` in `crates/mesh/tests/cell/far_links.rs`.

**The fix to try.** Scale the turns by the measured round trip. Nothing has been tried yet.
