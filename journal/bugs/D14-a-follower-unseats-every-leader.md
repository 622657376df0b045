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

**Cost.** None. The check is the candidate's own, so a node of an older release can still do this until it is upgraded.
