//! What this member tells relays of its [`Duty`], and when.

use crate::quorum::Flow;
use crate::state::Membership;
use std::time::Duration;
use tallyguard_protocol::duty::Duty;
use tallyguard_protocol::ids::MemberId;

/// The news goes to every relay, so a smaller change of the load is none.
const LOAD_STEP: u16 = 50;
/// A packet and its answer cost a machine as much as this many requests.
const PACKET_LOAD: usize = 25;

#[derive(Default)]
pub(crate) struct DutyReport {
    /// Since the last review.
    requests: usize,
    flow: Flow,
    told: Option<Duty>,
}

impl DutyReport {
    pub fn count_request(&mut self) {
        self.requests += 1;
    }

    pub fn count_packets(&mut self, packets: usize) {
        self.requests += packets * PACKET_LOAD;
    }

    /// Call once a tick. Returns the duty if it is news.
    pub fn review(&mut self, place: u8, now: Duration) -> Option<Duty> {
        self.flow.count(std::mem::take(&mut self.requests), now);
        let load = self.flow.per_milli().try_into().unwrap_or(u16::MAX);
        let is_news = |told: Duty| told.place != place || told.load.abs_diff(load) >= LOAD_STEP;
        self.told.is_none_or(is_news).then(|| *self.told.insert(Duty { place, load }))
    }
}

/// The oldest voter comes first, so a node that returns draws no requests. The leader comes last,
/// since it has boots and snapshots to see to.
pub(crate) fn by_place(leader: Option<MemberId>, membership: &Membership) -> Vec<MemberId> {
    let admitted = |voter| membership.members.get(&voter).map_or(u64::MAX, |it| it.admitted);
    let mut voters = Vec::from_iter(membership.all_voters());
    voters.sort_by_key(|&voter| (Some(voter) == leader, admitted(voter), voter));
    voters
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn relays_hear_of_a_new_place_or_a_much_changed_load_and_of_nothing_else() {
        let (mut report, mut now) = (DutyReport::default(), Duration::ZERO);
        let mut news_of = |place, requests, packets| {
            Vec::from_iter((0..10).filter_map(|_| {
                now += Duration::from_millis(10);
                (0..requests).for_each(|_| report.count_request());
                report.count_packets(packets);
                report.review(place, now).map(|duty| (duty.place, duty.load))
            }))
        };
        assert_eq!(news_of(1, 0, 0), [(1, 0)]);
        assert_eq!(news_of(1, 2000, 40), [(1, 300)]);
        assert_eq!(news_of(1, 2400, 40), []);
        assert_eq!(news_of(0, 2400, 40), [(0, 340)]);
        assert_eq!(news_of(0, 0, 0), [(0, 0)]);
    }
}
