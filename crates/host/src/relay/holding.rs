//! Which links a relay keeps open: every node's, and those of a few of the nearest gateways.

use super::LinkId;
use super::distance::is_near;
use super::upstream::{Upstream, UpstreamRole};
use std::time::{Duration, Instant};

/// One gateway in use, and two ready to take over without a handshake of TCP's.
const GATEWAYS_HELD: usize = 3;
/// When a cell is down no gateway looks sound, and a fleet must not then link to them all.
const MOST_GATEWAYS_HELD: usize = 5;
/// A survey measures the distance to at most this many gateways, in the order of preference.
const MOST_SURVEYED: usize = 16;
/// Time for several probes on each link.
const SURVEY_LASTS: Duration = Duration::from_millis(300);
/// The gap between surveys starts at up to twice this, and grows fourfold each time.
const FIRST_GAP: Duration = Duration::from_secs(1);
const LONGEST_GAP: Duration = Duration::from_secs(1000);

#[derive(Debug)]
pub(super) struct Holding {
    survey_at: Instant,
    gap: Duration,
}

impl Holding {
    /// `seed` keeps a fleet that starts together from surveying together.
    pub fn new(seed: u64, now: Instant) -> Self {
        let thousandths = (seed.wrapping_mul(0x9e37_79b9) % 1000) as u32;
        Self { survey_at: now, gap: FIRST_GAP + FIRST_GAP * thousandths / 1000 }
    }

    /// When the next survey starts, or this one ends.
    pub fn deadline(&self, now: Instant) -> Instant {
        if now < self.survey_at { self.survey_at } else { self.survey_at + SURVEY_LASTS }
    }

    /// Whether each link should be open.
    ///
    /// Gateways are held in the order of preference, near before far, down to the third sound one.
    /// So agents return to a gateway that has recovered, and the load evens out again.
    pub fn wanted(&mut self, links: &[Upstream], now: Instant) -> Vec<bool> {
        if now >= self.survey_at + SURVEY_LASTS {
            self.survey_at = now + self.gap;
            self.gap = LONGEST_GAP.min(4 * self.gap);
        }
        let mut wanted: Vec<bool> =
            links.iter().map(|link| link.role != UpstreamRole::Gateway).collect();
        let mut gateways: Vec<LinkId> = (0..links.len()).filter(|&id| !wanted[id]).collect();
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
        let can_wait = gateways.iter().any(|&id| links[id].is_sound(now));
        for id in gateways {
            wanted[id] |= sound < GATEWAYS_HELD && responsive < MOST_GATEWAYS_HELD;
            sound += usize::from(links[id].is_sound(now) || can_wait && links[id].is_unused());
            responsive += usize::from(links[id].is_responsive());
        }
        wanted
    }
}
