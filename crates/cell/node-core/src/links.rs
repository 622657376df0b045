//! How quick each link to another member is, beside the links to a majority.
//!
//! Every heartbeat carries the time at which it was sent, and echoes the last such time that came
//! the other way. So the age of the newest echo grows whether a link is cut, slow or backed up, in
//! either direction, and only this node's clock is read. Only progress depends on it.

use crate::failure_detector::HEARTBEAT;
use crate::newcomers::Opinion;
use crate::round_trip::RoundTrip;
use crate::state::Membership;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;
use tallyguard_protocol::ids::MemberId;

/// An echo waits for a heartbeat at each end, so even a perfect link's is up to 40 ms old.
const POOR_AGE: Duration = Duration::from_millis(100);
/// When a stall of the whole network ends, the links come back one by one.
const POOR_AFTER: Duration = Duration::from_millis(30);
/// Operators are told only of a link that stays poor for this long.
const REPORTED_AFTER: Duration = Duration::from_secs(1);
/// A peer's report stands for this long.
const REPORT_LIFE: Duration = Duration::from_millis(300);
/// A link's lag grows by at most this with each echo, so that a stall or a burst hardly shows in it.
const LAG_GROWTH: Duration = Duration::from_millis(2);

/// What a member says of the others, beside its heartbeat.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct LinkReport {
    sent: Duration,
    /// The last `sent` that it had from the recipient.
    echo: Duration,
    poor: Vec<MemberId>,
    /// The term whose leader it would replace.
    doubted_term: Option<u64>,
    /// Only the leader is sent those on other nodes.
    opinions: Vec<Opinion>,
}

#[derive(Clone, Default)]
struct LinkState {
    report: LinkReport,
    heard: Duration,
    /// Our newest time that has come back, or else when the peer became a member.
    echoed: Duration,
    /// When that came back.
    echo_came: Option<Duration>,
    /// Its round trip of late, less the heartbeat that an echo may have waited for.
    lag: Duration,
    looks_poor_since: Option<Duration>,
    /// Since when its reports have called each of these poor.
    blames_since: BTreeMap<MemberId, Duration>,
}

#[derive(Clone, Default)]
pub(crate) struct Links {
    links: BTreeMap<MemberId, LinkState>,
    now: Duration,
}

impl Links {
    pub fn hear(&mut self, from: MemberId, report: LinkReport, now: Duration) {
        if let Some(link) = self.links.get_mut(&from) {
            // A later time than ours is that of this member's last launch.
            if report.echo > link.echoed && report.echo <= now {
                (link.echoed, link.echo_came) = (report.echo, Some(now));
                link.lag = now.saturating_sub(report.echo + HEARTBEAT).min(link.lag + LAG_GROWTH);
            }
            link.heard = self.now;
            let since = |it: &MemberId| (*it, *link.blames_since.get(it).unwrap_or(&self.now));
            link.blames_since = report.poor.iter().map(since).collect();
            link.report = report;
        }
    }

    /// None if `to` is not a member.
    pub fn report_for(
        &self,
        to: MemberId,
        doubted_term: Option<u64>,
        opinions: Vec<Opinion>,
        now: Duration,
    ) -> Option<LinkReport> {
        let echo = self.links.get(&to)?.report.sent;
        Some(LinkReport { sent: now, echo, poor: self.poor().collect(), doubted_term, opinions })
    }

    /// Brings every judgement up to `now`.
    pub fn review(&mut self, me: MemberId, membership: &Membership, now: Duration) {
        self.now = now;
        self.links.retain(|member, _| membership.members.contains_key(member));
        for &member in membership.members.keys().filter(|&&member| member != me) {
            self.links
                .entry(member)
                .or_insert_with(|| LinkState { echoed: now, ..LinkState::default() });
        }
        let echoed = |voter| self.links.get(&voter).map_or(now, |link| link.echoed);
        let usual_age = now.saturating_sub(membership.reached_by_majority(echoed));
        let limit = POOR_AGE.max(2 * usual_age);
        for link in self.links.values_mut() {
            let looks_poor = now.saturating_sub(link.echoed) > limit;
            link.looks_poor_since = looks_poor.then(|| link.looks_poor_since.unwrap_or(now));
        }
    }

    /// The lag within which a majority answers that could replace `leader`.
    pub fn round_trip_without(
        &self,
        leader: Option<MemberId>,
        membership: &Membership,
    ) -> RoundTrip {
        let lag = |voter| match self.links.get(&voter) {
            Some(_) if Some(voter) == leader => None,
            link => Some(Reverse(link.map_or(Duration::ZERO, |link| link.lag))),
        };
        RoundTrip::new(membership.reached_by_majority(lag).unwrap_or_default().0)
    }

    /// Whether the link to `member` works both ways, however slowly.
    pub fn still_echoes(&self, member: MemberId) -> bool {
        let came = self.links.get(&member).and_then(|link| link.echo_came);
        came.is_some_and(|came| self.now < came + REPORT_LIFE)
    }

    /// After a stall, the first echoes are of what was sent before it.
    pub fn has_lately_heard_us(&self, member: MemberId) -> bool {
        self.links.get(&member).is_some_and(|link| self.now < link.echoed + REPORT_LIFE)
    }

    /// The members that answer far more slowly than a majority does, or not at all.
    pub fn poor(&self) -> impl Iterator<Item = MemberId> {
        self.links.keys().copied().filter(|&member| self.is_poor(member))
    }

    pub fn is_poor(&self, member: MemberId) -> bool {
        self.has_looked_poor_for(POOR_AFTER, member)
    }

    pub fn is_lastingly_poor(&self, member: MemberId) -> bool {
        self.has_looked_poor_for(REPORTED_AFTER, member)
    }

    fn has_looked_poor_for(&self, time: Duration, member: MemberId) -> bool {
        let since = self.links.get(&member).and_then(|link| link.looks_poor_since);
        since.is_some_and(|since| self.now - since >= time)
    }

    /// Whether `peer` says that its link to `member` is poor.
    pub fn blames(&self, peer: MemberId, member: MemberId) -> bool {
        self.report_of(peer).is_some_and(|report| report.poor.contains(&member))
    }

    /// Each peer with each member that it has long blamed.
    pub fn lasting_blames(&self) -> impl Iterator<Item = (MemberId, MemberId)> {
        self.links.iter().flat_map(move |(&peer, link)| {
            let lasting =
                link.blames_since.iter().filter(|(_, since)| self.now - **since >= REPORTED_AFTER);
            lasting.map(move |(&member, _)| (peer, member))
        })
    }

    /// Whether `peer` would replace the leader of `term`.
    pub fn doubts(&self, peer: MemberId, term: u64) -> bool {
        self.report_of(peer).is_some_and(|report| report.doubted_term == Some(term))
    }

    pub fn opinions_of(&self, peer: MemberId) -> &[Opinion] {
        self.report_of(peer).map_or(&[], |report| &report.opinions)
    }

    /// Zero unless `peer` says that its syncs are slow.
    pub fn sync_time_of(&self, peer: MemberId) -> Duration {
        let time = |opinion: &Opinion| match *opinion {
            Opinion::SyncsIn(time) => Some(time),
            _ => None,
        };
        self.opinions_of(peer).iter().find_map(time).unwrap_or_default()
    }

    fn report_of(&self, peer: MemberId) -> Option<&LinkReport> {
        let link = self.links.get(&peer).filter(|link| self.now - link.heard < REPORT_LIFE)?;
        Some(&link.report)
    }
}
