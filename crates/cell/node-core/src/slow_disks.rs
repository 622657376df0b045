//! Which members' disks are slow, beside those of the quickest majority of the voters.
//!
//! Each member times its own syncs, and tells the others. Only progress depends on that.

use crate::failure_detector::{FailureDetector, STALLED};
use crate::state::State;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::planted::Bug;

/// No disk that syncs within this time is slow.
const QUICK_ENOUGH: Duration = Duration::from_millis(20);
/// A slow disk takes over this many times as long as the one that it is compared with.
pub(crate) const MUCH_LONGER: u32 = 4;
/// A member reports the quicker of two syncs, so both must be fresh before a verdict.
const RETIME_EVERY: Duration = STALLED.checked_div(4).unwrap();

/// It changes once the times have gone against it for as long as it takes a stall to count.
#[derive(Clone, Copy, Default, PartialEq)]
struct DiskVerdict {
    is_slow: bool,
    doubted_since: Option<Duration>,
}

#[derive(Default)]
pub(crate) struct SlowDisks {
    /// Disks that are quick, and look so, have none.
    verdicts: BTreeMap<MemberId, DiskVerdict>,
    now: Duration,
    retimed: Duration,
}

impl SlowDisks {
    /// Call once a tick. Below level 7 the leader may not [retime](Self::take_retiming) the disks.
    pub fn review(
        &mut self,
        state: &State,
        failure_detector: &FailureDetector,
        sync_time_of: impl Fn(MemberId) -> Duration,
        now: Duration,
    ) {
        self.now = now;
        let membership = &state.membership;
        // A host chooses its node's time. Among a majority of the voters, at least one is honest.
        let voters = membership.voters.iter().filter(|&&it| failure_detector.keeps_up(it));
        let mut times = Vec::from_iter(voters.map(|&it| sync_time_of(it)));
        times.sort_unstable();
        let usual = times.get(membership.voters.len() / 2);
        let limit = usual
            .filter(|_| state.level >= 7 && !Bug::OnlyStallsAreSlow.is_planted())
            .map_or(Duration::MAX, |usual| usual.saturating_mul(MUCH_LONGER).max(QUICK_ENOUGH));
        let judge = |&member: &MemberId| {
            let known = self.verdicts.get(&member).copied().unwrap_or_default();
            let looks_slow = sync_time_of(member) > limit;
            let doubted_since = known.doubted_since.unwrap_or(now);
            let verdict = match looks_slow == known.is_slow || now - doubted_since >= STALLED {
                true => DiskVerdict { is_slow: looks_slow, doubted_since: None },
                false => DiskVerdict { doubted_since: Some(doubted_since), ..known },
            };
            (verdict != DiskVerdict::default()).then_some((member, verdict))
        };
        self.verdicts = membership.members.keys().filter_map(judge).collect();
    }

    /// Whether its disk is slow, or has begun to look so.
    pub fn may_be_slow(&self, member: MemberId) -> bool {
        self.verdicts.contains_key(&member)
    }

    pub fn slow(&self) -> BTreeSet<MemberId> {
        self.verdicts.iter().filter(|(_, it)| it.is_slow).map(|(&member, _)| member).collect()
    }

    /// Whether the leader should give every member an entry to sync. Otherwise the times of a spare,
    /// and all those of an idle cell, would be of long ago.
    pub fn take_retiming(&mut self) -> bool {
        let is_due = self.now >= self.retimed + RETIME_EVERY
            && !self.verdicts.is_empty()
            && !Bug::DisksAreNotRetimed.is_planted();
        if is_due {
            self.retimed = self.now;
        }
        is_due
    }
}
