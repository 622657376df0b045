//! Which links a relay keeps open: every node's, and those of a few of the nearest gateways.

use super::LinkId;
use super::distance::is_near;
use super::distrust::Distrust;
use super::upstream::{Upstream, UpstreamRole};
use std::time::{Duration, Instant};
use tallyguard_protocol::ids::Route;

/// One gateway in use, and two ready to take over without a handshake of TCP's.
const GATEWAYS_HELD: usize = 3;
/// When a cell stalls no gateway may look sound, and a fleet must not then link to them all.
const MOST_GATEWAYS_HELD: usize = 5;
/// A survey measures the distance to at most this many gateways, in the order of preference.
const MOST_SURVEYED: usize = 16;
/// Time for several probes on each link.
const SURVEY_LASTS: Duration = Duration::from_millis(300);
/// The gap between surveys starts at up to twice this, and grows fourfold each time.
const FIRST_GAP: Duration = Duration::from_secs(1);
const LONGEST_GAP: Duration = Duration::from_secs(1000);
/// While the held gateways are no way to some cell, the others are tried one at a time. The cell is
/// ever more likely to be down, so each is given half as long as that has lasted, within these limits.
const SHORTEST_SCOUTING: Duration = Duration::from_millis(300);
const LONGEST_SCOUTING: Duration = Duration::from_secs(60);
/// A program that waits for its cell asks again sooner than this.
const LACK_ENDS_AFTER: Duration = Duration::from_secs(10);

/// A cell that envelopes have found no way to, and when they first and last did not.
#[derive(Debug)]
struct Lack {
    route: Route,
    first: Instant,
    last: Instant,
}

#[derive(Debug)]
pub(super) struct Holding {
    survey_at: Instant,
    gap: Duration,
    lacks: Vec<Lack>,
    /// When the next gateway is tried.
    scout_at: Option<Instant>,
    /// The gateway that was tried last, and whether it still is being.
    scout: (LinkId, bool),
}

/// Whether nothing speaks against the link, if it offers a cell.
pub(super) fn is_sure(links: &[Upstream], id: LinkId, distrust: &Distrust, now: Instant) -> bool {
    !links[id].is_shunned() && !distrust.is_forger(id, now)
}

impl Holding {
    /// `seed` keeps a fleet that starts together from surveying together.
    pub fn new(seed: u64, now: Instant) -> Self {
        let thousandths = (seed.wrapping_mul(0x9e37_79b9) % 1000) as u32;
        let gap = FIRST_GAP + FIRST_GAP * thousandths / 1000;
        Self { survey_at: now, gap, lacks: Vec::new(), scout_at: None, scout: (0, false) }
    }

    /// The held gateways are no way to this cell.
    pub fn look_further(&mut self, route: Route, now: Instant) {
        self.lacks.retain(|lack| now < lack.last + LACK_ENDS_AFTER);
        if let Some(lack) = self.lacks.iter_mut().find(|lack| lack.route == route) {
            return lack.last = now;
        }
        self.lacks.push(Lack { route, first: now, last: now });
        self.scout_at = self.scout_at.into_iter().chain([now + SHORTEST_SCOUTING]).min();
    }

    /// The cell has just been lost, however long it was lacking before.
    pub fn start_afresh(&mut self, route: Route) {
        self.lacks.retain(|lack| lack.route != route);
    }

    fn review_scout(&mut self, links: &[Upstream], now: Instant) {
        if self.scout_at.take_if(|at| *at <= now).is_some() {
            self.lacks.retain(|lack| now < lack.last + LACK_ENDS_AFTER);
            let lasted = self.lacks.iter().map(|lack| now - lack.first).min();
            let in_turn = (1..=links.len()).map(|step| (self.scout.0 + step) % links.len());
            let next = in_turn
                .filter(|&id| lasted.is_some() && links[id].role == UpstreamRole::Gateway)
                .find(|&id| links[id].is_unused());
            self.scout = (next.unwrap_or(self.scout.0), lasted.is_some());
            self.scout_at =
                lasted.map(|lasted| now + (lasted / 2).clamp(SHORTEST_SCOUTING, LONGEST_SCOUTING));
        }
    }

    /// When the next survey starts or this one ends, or the next gateway is tried.
    pub fn deadline(&self, now: Instant) -> Instant {
        let at = if now < self.survey_at { self.survey_at } else { self.survey_at + SURVEY_LASTS };
        self.scout_at.map_or(at, |scout_at| scout_at.min(at))
    }

    /// Whether each link should be open.
    ///
    /// Gateways are held in the order of preference, near before far, down to the third sound one.
    /// So agents return to a gateway that has recovered, and the load evens out again.
    pub fn wanted(&mut self, links: &[Upstream], distrust: &Distrust, now: Instant) -> Vec<bool> {
        self.review_scout(links, now);
        if now >= self.survey_at + SURVEY_LASTS {
            self.survey_at = now + self.gap;
            self.gap = LONGEST_GAP.min(4 * self.gap);
        }
        let mut wanted: Vec<bool> =
            links.iter().map(|link| matches!(link.role, UpstreamRole::Node { .. })).collect();
        let mut gateways: Vec<LinkId> =
            (0..links.len()).filter(|&id| links[id].role == UpstreamRole::Gateway).collect();
        let Some(&first) = gateways.first() else { return wanted };
        let is_within = |id: LinkId, nearest| match links[id].distance.get() {
            Some(distance) => is_near(distance, nearest),
            None => id < first + MOST_SURVEYED,
        };
        if now >= self.survey_at {
            // The survey ends early at gateways so near that none could be nearer.
            let mut local = 0;
            for &id in gateways.iter().take(MOST_SURVEYED) {
                wanted[id] = local < GATEWAYS_HELD;
                local += usize::from(is_within(id, Duration::ZERO));
            }
        }
        let nearest = gateways.iter().filter_map(|&id| links[id].distance.get()).min();
        gateways.sort_by_key(|&id| !is_within(id, nearest.unwrap_or_default()));
        let (mut sound, mut responsive) = (0, 0);
        // While one gateway serves, the next is given time to answer before another is dialled.
        // Otherwise each failure would have a fleet dial all of its gateways at once.
        let can_wait = gateways.iter().any(|&id| links[id].is_sound(links, now));
        for &id in &gateways {
            wanted[id] |= sound < GATEWAYS_HELD && responsive < MOST_GATEWAYS_HELD;
            sound +=
                usize::from(links[id].is_sound(links, now) || can_wait && links[id].is_unused());
            responsive += usize::from(links[id].is_responsive());
        }
        // One that was found to serve a cell is kept until a gateway that is wanted anyway does so.
        let serves =
            |id: LinkId, route| links[id].offer(route).serves && is_sure(links, id, distrust, now);
        for &id in &gateways {
            let is_the_only_way = |route| {
                serves(id, route) && !(0..links.len()).any(|it| wanted[it] && serves(it, route))
            };
            wanted[id] = wanted[id] || links[id].offers().iter().any(|it| is_the_only_way(it.0));
        }
        wanted[self.scout.0] |= self.scout.1 && gateways.contains(&self.scout.0);
        wanted
    }
}
