//! Which of a cell's equally near nodes get a relay's requests.
//!
//! A cell is quickest and cheapest with as few coordinators as can carry its load. Each node says its
//! place and its load, so all relays come to the same choice. The loads' sum does not depend on that
//! choice, so it does not swing.
//!
//! On a slow network, the nodes' delays differ by more than that saves. There a relay uses whichever
//! has lately answered it soonest. See `journal/separate-machines.md`.

use super::path::{Path, is_much_slower};
use super::upstream::{Upstream, UpstreamRole};
use std::ops::Range;
use std::time::{Duration, Instant};

/// The load that one coordinator takes with ease.
const EASY_LOAD: u32 = 500;
const LAST_PLACE: u8 = 63;
/// The distances on a slow network. From farther away, relays would learn too late that they had all
/// chosen one node.
const SLOW_NETWORK: Range<Duration> = Duration::from_micros(500)..Duration::from_millis(5);

/// The lowest gets the next request, and equals take turns.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Preference {
    /// It gets one request, since a slow coordinator shows only beside a quicker one.
    Untimed,
    Place(u8),
    /// On a slow network, how long its answers take just now.
    Takes(Duration),
    /// It is much slower than another, or drops requests, and the others can carry the load.
    Slow,
}

pub(super) struct Coordinators {
    /// The nodes up to this place are needed.
    last_needed: u8,
    quickest: Option<Duration>,
    network_is_slow: bool,
}

impl Coordinators {
    pub fn among<'a>(
        near: impl Iterator<Item = &'a Path> + Clone,
        links: &[Upstream],
        now: Instant,
    ) -> Self {
        let quickest = near.clone().map(Path::mean).filter(|mean| !mean.is_zero()).min();
        let network_is_slow = near.clone().map(|path| &links[path.link]).all(|link| {
            link.role != UpstreamRole::Gateway
                && link.distance.get().is_some_and(|it| SLOW_NETWORK.contains(&it))
        });
        let mut chosen = Self { last_needed: u8::MAX, quickest, network_is_slow };
        let (mut load, mut places) = (0, 0u64);
        for path in near {
            let duty = links[path.link].duty;
            load += u32::from(duty.load);
            places |= u64::from(!chosen.is_slow(path, now)) << duty.place.min(LAST_PLACE);
        }
        let further = load / EASY_LOAD;
        if further >= places.count_ones() {
            return Self { quickest: None, ..chosen };
        }
        (0..further).for_each(|_| places &= places - 1);
        chosen.last_needed = places.trailing_zeros() as u8;
        chosen
    }

    pub fn preference(&self, path: &Path, links: &[Upstream], now: Instant) -> Preference {
        if (self.last_needed < u8::MAX || self.network_is_slow) && path.needs_timing(now) {
            Preference::Untimed
        } else if self.network_is_slow {
            let takes = path.takes(now).filter(|_| !path.drops.are_common(now));
            takes.map_or(Preference::Slow, Preference::Takes)
        } else if self.is_slow(path, now) {
            Preference::Slow
        } else {
            Preference::Place(links[path.link].duty.place.max(self.last_needed))
        }
    }

    /// An idle node's mean is one sample, which may be lucky. So it must beat the other's best.
    fn is_slow(&self, path: &Path, now: Instant) -> bool {
        self.quickest
            .is_some_and(|it| is_much_slower(path.least(), it) || path.drops.are_common(now))
    }
}
