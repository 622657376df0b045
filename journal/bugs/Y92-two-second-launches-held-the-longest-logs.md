# Two second launches held the longest logs, and nobody could lead

Status: open, after a fix that was undone

Found by: the simulator, at seed 31189418 with shrunk limits, at cf49aad6. No release had it.

**How it showed.** Two seats of five were changing their voters. Two other voters were lost, and the rest parked. All five remaining members resumed, and the cell never had a leader.

**Cause.** A winner needed all five votes. The two [second launches](../second-launches.md) have no link, so neither could get the other's. They alone held one more entry, which was not committed, so they voted for nobody else.

**What failed.** In 84e0b364, after four failed campaigns, a voter sent a candidate the rest of its log. The seed then passed, and so did a model of 5.0 million states.
But that model has no change of voters, and the rule [forked the log](X500-a-logs-tail-let-an-evicted-voter-lead.md). A further attempt needs such a model first.

**Rejected.** Passing ballots on would elect a leader that cannot reach its majority. Taking any log that ranks higher is unsafe: a later leader may have had an ack for the entry that it replaces, and commits by the index alone.

**Not tried.** A link between second launches would change no rule of safety.

**Test.** `known_issue_a_voter_with_a_short_log_comes_to_lead_if_it_alone_reaches_a_majority`, in `crates/mesh/tests/cell/hidden_commits.rs`, is expected to fail.
