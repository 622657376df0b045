# Uneven links failed the boots of a bare majority

Status: fixed
Found by: a tester of the fixes to elections

**How it showed.** With two of five voters down, and links that took 40 to 80 ms, boots ended `unavailable` and writes took up to 2.6 s.
Slower but steady links did no harm. Release 0.3 has the same cause.

**Cause.** A voter that had heard one other within 40 ms, but no majority, took the network for split and gave up every request. One
heartbeat that came 20 ms late was enough, and a boot needs several round trips at one voter.

**Fix.** The voter measures how late a majority's heartbeats have been, and both of its waits grow by twice that (`member/touch.rs`). The
measure rises by 10 ms at most with each late heartbeat, falls by 5 ms a second, and counts up to 130 ms. It ignores silences of 300 ms
and more. It needs no echoes, so it works at every level. In the tester's case boots now take 1.3 s, as they do over steady links.

**Test.** `uneven_links_hardly_turn_a_request_away_and_cause_no_election` in `crates/mesh/tests/cell/far_links.rs`, for jitters of 25 to 100 ms
in five shapes of cell. A heartbeat that is later than any of late still turns requests away once, and the relay asks again.

**Cost.** None in formats, and none over even links. After uneven links, a voter that is split off holds its requests up to 260 ms longer.

**Other waits.** The same test shows that the waits for poor links, for catching up and for a silent leader cause no election under such
jitter. The roll call's wait was wrong (I26). Two limits stay: a peer counts as down after 300 ms of silence, and a link closes after 1 s.

**Rejected, on paper.** Scaling by the elections' lag. It follows a link's quickest round trip, so it does not see jitter.
