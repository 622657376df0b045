# Two second launches held the longest logs, and nobody could lead

Status: fixed

Found by: the simulator, at seed 31189418 with shrunk limits, at cf49aad6. No release had it.

**How it showed.** Two seats of five were changing their voters. Two other voters were lost, and the rest parked. All five remaining members resumed, and the cell never had a leader.

**Cause.** A winner needed all five votes. The two [second launches](../second-launches.md) have no link, so neither could get the other's. They alone held one more entry, which was not committed, so they voted for nobody else.

**What failed.** In 84e0b364, after four failed campaigns, a voter sent a candidate the rest of its log. The seed then passed, and so did a model of 5.0 million states.
But that model has no change of voters, and the rule [forked the log](X500-a-logs-tail-let-an-evicted-voter-lead.md). A further attempt needs such a model first.

**Rejected.** Taking any log that ranks higher is unsafe: a later leader may have had an ack for the entry that it replaces, and commits by the index alone.

**Fix.** After 2 s with no leader, a voter that reaches a majority [passes on the others' ballots](../passing-ballots.md). The winner commits nothing, but it brings that voter's log up to date, which then wins.
One cut link between ordinary launches brings the same deadlock about, and does so on release 0.7.

**Tests.** `a_voter_with_a_short_log_comes_to_lead_if_it_alone_reaches_a_majority`, in `crates/cell/node-core/tests/cell/hidden_commits.rs`, was the expected failure. The simulator's are in `lab/sim/src/tests/deadlocks.rs`.
They cut the link. `a_cell_opens_though_two_second_launches_hold_its_longest_logs`, in `struck_swaps.rs`, plays the seed's own story.
Without the rule, 32 of 1,500 seeds of that story had no leader, and with it each of those opened.

**Cost.** Two new messages at level 8. The cell has a leader about 4 s after the deadlock began, and only if the nodes involved run release 0.8.

**What the tester of its fix in 0.8 tried.** A tester read the rule for two leaders, lost entries, revoked machines, restarts and changes of voters, and found no hole. Seven recorded runs (5 and 7 voters, two of them mixed with release 0.7) left only one voter in reach of a majority, with flapping links, pauses, restarts and changes of voters, and showed no fault of the product; such a cell answered again after about 5 s, unless the voter in the middle ran 0.7 or the new voters had no linked majority.
