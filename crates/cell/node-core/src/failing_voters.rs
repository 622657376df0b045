//! Which voters this one would give up for a spare, by its own links and its own clock.
//!
//! Each voter tells the leader with its heartbeats, and it takes a majority's word. So the hosts of
//! a leader and a spare cannot take the vote of a voter that the others find well.

use crate::failure_detector::FailureDetector;
use crate::links::Links;
use crate::newcomers::Opinion;
use crate::state::State;
use std::collections::BTreeMap;
use std::time::Duration;
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::planted::Bug;

/// A voter that fails for this long gives its vote to a spare. A restart takes much less.
pub(crate) const SPARE_AFTER: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct FailingVoters {
    failed_for: BTreeMap<MemberId, Duration>,
    reviewed: Duration,
}

impl FailingVoters {
    /// Call once a tick, after the failure detector's review.
    pub fn review(&mut self, state: &State, failure_detector: &FailureDetector, links: &Links) {
        let now = failure_detector.now();
        let step = now - std::mem::replace(&mut self.reviewed, now);
        // Without a leader nobody is blamed. The count only stands still, or the leader's host
        // would reset a link to start it afresh.
        let step = step * u32::from(failure_detector.own_heartbeat().leader.is_some());
        // A voter that names no leader may lack only its link to the leader, unless ours is poor too.
        let needs_a_leader = Bug::LeaderAloneJudgesVoters.is_planted();
        let fails = |&voter: &MemberId| match needs_a_leader || links.is_poor(voter) {
            true => !failure_detector.is_healthy(voter),
            false => !failure_detector.keeps_pace(voter),
        };
        let longer = |voter| self.failed_for.get(&voter).map_or(Duration::ZERO, |&it| it + step);
        let failing = state.membership.all_voters().filter(fails);
        self.failed_for = failing.map(|voter| (voter, longer(voter))).collect();
    }

    pub fn opinions(&self) -> impl Iterator<Item = Opinion> {
        let lost = self.failed_for.iter().filter(|&(_, &time)| time >= SPARE_AFTER);
        lost.map(|(&voter, _)| Opinion::Fails(voter))
    }
}
