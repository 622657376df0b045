# One follower unseated every sound leader

Status: fixed

Found by: the review of release 0.3, by reading, and the long search of hostile hosts, at seed 49

**How it showed.** A follower's host kept the pre-votes of one election, and delivered them in its node's next campaign.
It unseated 20 leaders of 20. In the simulator, two hosts unseated a well leader twice.

**Cause.** raft-rs counts a granted pre-vote of the candidate's present term as one for the next. So a node raised its term
with nobody's consent, the others took that term up, and gave it the pre-votes for the next time.

**Fix.** A granted pre-vote is dropped unless it is for the term after ours (`consensus/mod.rs`).

**Tests.** `crates/mesh/tests/cell/old_pre_votes.rs`, and `two_hostile_hosts_unseat_a_well_leader_once_at_most`, which is
the plot that seed 49 found.

**Cost.** None. The check is the candidate's own, so a node of an older release can still do this until it is upgraded. That breaks P36
during an upgrade, and level 4 admits no such node. `known_issue_nor_can_a_follower_of_release_0_3` shows it, with today's node made to count as the old one does.

**A test that had gone blind.** Once a node that hears no voter stopped campaigning, the first test passed with the fix taken out. Its host now lets the peers'
heartbeats through, and the test fails without the fix again.

**Since 0.5.** [Release 0.4 is the oldest that may run beside this one](../oldest-release.md), so the open part and its test are gone. It is a hazard of the upgrade to 0.4.
