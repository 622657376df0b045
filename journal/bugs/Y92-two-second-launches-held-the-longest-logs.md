# Two second launches held the longest logs, and nobody could lead

Status: partly fixed (not if the other voters' logs end in another leader's entries, nor below level 6)

Found by: the simulator, at seed 31189418 with shrunk limits, at cf49aad6. No release had it.

**How it showed.** Two seats of five were changing their voters. Two other voters were lost, and the rest parked. All five remaining members resumed, and the cell never had a leader.

**Cause.** A winner needed all five votes. The two [second launches](../second-launches.md) have no link, so neither could get the other's. They alone held one more entry, which was not committed, so they voted for nobody else.

**Fix.** After four failed campaigns, a voter answers a candidate whose log is a start of its own with the rest. The candidate appends that, acks nothing, and can then win. The message is of level 6.
The seed passes at cf49aad6 with this change alone. The [model of committed entries](W29-three-long-tests-of-the-simulator-failed.md) has the new step, and its 5.0 million states have no violation.

**Rejected.** Passing ballots on would elect a leader that cannot reach its majority. Taking any log that ranks higher is unsafe: a later leader may have had an ack for the entry that it replaces, and commits by the index alone.

**Test.** `a_voter_with_a_short_log_comes_to_lead_if_it_alone_reaches_a_majority`, in `crates/mesh/tests/cell/hidden_commits.rs`. At level 5 it shows the stop.

**Cost.** One kind of message.

**What is open.** The cell still stops if each voter that reaches a majority has an entry which the longer logs have replaced. That takes a change of leader too.
`known_issue_so_does_one_whose_last_entry_the_others_have_replaced` is expected to fail.
