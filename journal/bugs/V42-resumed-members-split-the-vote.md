# Resumed members split the vote

Status: fixed for elections and roll calls, but open for slow reads of the log
Found by: the simulator's test of unpaced stops, at seed 21, after a change to the relays had shifted its timing.

**How it showed.** Four of five members had resumed. Two campaigned within a millisecond, and each got two votes. The next round came 220 ms later, so calls with a timeout of 300 ms failed.

**Cause.** Voters take turns by rank, counted from the leader's loss. Resumed members count from their own starts, so nothing keeps them apart.

**Fix.** If its campaign crosses that of a better candidate, a member that has known no leader since it resumed gives its own up. It does so once, so a hostile candidate can cost it one round.
That seed's longest wait fell from 462 to 248 ms. Of 400 other seeds, 6 wait over 300 ms, against 9 without it. Test: `a_voter_yields_once_to_a_better_candidate_whose_campaign_crosses_its_own`.

**A wrong guess.** We first blamed the test, which draws 300 ms for a third of its seeds though a simulated read of a log can take as long. A second reader showed that the replacement was less strict,
and that slow reads were not this seed's cause. The test is unchanged. Slow reads can still fail it after some later shift of timing.

**Later.** A change to the keeper's messages shifted the timing, and seed 47 waited 399 ms. Two resumed members had briefly had a leader. Meeting a third restarted both their timers, their campaigns crossed, and neither
could yield. A resumed member now yields once whether or not it has known a leader. Before that change, 18 of 1,200 seeds waited over 300 ms. That was not counted again, and slow reads are as they were.

**What is open.** After every node stops at once, calls sometimes wait over 300 ms.
`known_issue_slow_reads_of_the_logs_hold_up_no_call_after_an_unpaced_stop`, in `lab/sim/src/tests/parking/scenarios.rs`, is expected to fail.
It fixes each read at 400 ms. With drawn reads, only 1 seed of 300 waited 300 ms, and any shift of timing would change which.

**Counted again.** In 500 seeds of unpaced stops, we timed how long a majority that had resumed went without a leader. The median was 19 ms, the ninetieth percentile 24 ms, and the longest 109 ms.
So split votes no longer cause such a wait by themselves. What is left is the read. A member cannot vote before it has checked its whole log against the baton's hash, or its host could cut that log.

## It was not only the read

With every read fixed at 1 ms, calls still waited up to 491 ms. The count above had missed the stops that were paced. Traces showed four causes.

| Cause | Fix |
|---|---|
| A launch asked its peers before it had heard any, and again only after 50 ms. | It asks as soon as it hears a peer. |
| Campaigns had failed for want of a third voter. When that came back, the next was up to 240 ms away. | The turns start again when a voter is met. |
| A candidate lost because a voter stopped, and was then passed over for 300 ms, though only its log could win. | That is forgotten then too. |
| Only resumed members yielded, so two that had kept running split the vote. | Any voter yields, out of the time that it gives each candidate once. That replaces the two fields which counted a resumed member's yields. |

Each voter's return counts once until there is a leader, so a host gains one more round by resetting its link. These are the longest waits of a call in 4,800 seeds of the test, with drawn reads:

| | Median, ms | p99 | Longest | Seeds over 290 ms | Seeds that fail |
|---|---|---|---|---|---|
| Before | 119 | 319 | 504 | 93 | 13 |
| After | 61 | 218 | 343 | 6 | 2 |

With reads of 1 ms, the longest of 1,200 seeds is 195 ms. The test is unchanged. It still draws reads as long as its shortest timeout, so about one shift of timing in 50 fails it, against one in 8 before.
Restarting the turns with no yielding at all was worse: its p99 with quick reads was 251 ms, against 149.

The new tests are `a_roll_call_asks_each_peer_as_soon_as_it_is_heard` in the simulator, and `a_voters_return_starts_the_turns_again_and_clears_a_failed_candidate_but_only_once` in `election.rs`.

The shift showed that two other tests had passed by luck. One was [Y91](Y91-voters-on-uneven-links-kept-turning-requests-away.md). The other plants `EveryCandidateIsHeard`, which only 2 plots of 320 had caught. Its new plot catches it in 9 seeds of 10.

**What its tester tried.** Whole cells resumed on mixes of 0.5 and 0.6, and three decks of faults ran under recorded load. Every promise held. No run aimed at flapping links in an election.

**Undone.** With that change, the simulator's long search for harmful delays found boots of 270 and 320 ms in 2 of 60 plots, which is over its limit.
The cause was not traced, and the whole change was taken out, with its tests.
[Y91](Y91-voters-on-uneven-links-kept-turning-requests-away.md)'s part of it has since passed that search alone, so the cause lies in the roll call or the election.

**Why the read stays.** A member that votes before it has checked its log may lack an acked write, since its host can cut the file. So each call waits for a majority's reads, and no timer mends reads of 400 ms.
Only a keeper that held the whole state in its memory would.
