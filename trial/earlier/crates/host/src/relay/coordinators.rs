//! Which of a cell's equally near nodes get a relay's requests.
//!
//! A cell is quickest and cheapest with as few coordinators as can carry its load. Each node says its
//! place and its load, so all relays come to the same choice. The loads' sum does not depend on that
//! choice, so it does not swing.

use super::path::{Path, is_much_slower};
use super::upstream::Upstream;
use std::time::{Duration, Instant};

/// The load that one coordinator takes with ease.
const EASY_LOAD: u32 = 500;
const LAST_PLACE: u8 = 63;

/// The lowest gets the next request, and equals take turns.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Preference {
    /// It gets one request, since a slow coordinator shows only beside a quicker one.
    Untimed,
    Place(u8),
    Slow,
}

pub(super) struct Coordinators {
    /// The nodes up to this place are needed.
    last_needed: u8,
    quickest: Option<Duration>,
}

impl Coordinators {
    pub fn among<'a>(near: impl Iterator<Item = &'a Path> + Clone, links: &[Upstream]) -> Self {
        let quickest = near.clone().map(Path::mean).filter(|mean| !mean.is_zero()).min();
        let mut chosen = Self { last_needed: u8::MAX, quickest };
        let (mut load, mut places) = (0, 0u64);
        for path in near {
            let duty = links[path.link].duty;
            load += u32::from(duty.load);
            places |= u64::from(!chosen.is_slow(path)) << duty.place.min(LAST_PLACE);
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
        if self.last_needed < u8::MAX && path.needs_timing(now) {
            Preference::Untimed
        } else if self.is_slow(path) {
            Preference::Slow
        } else {
            Preference::Place(links[path.link].duty.place.max(self.last_needed))
        }
    }

    fn is_slow(&self, path: &Path) -> bool {
        self.quickest.is_some_and(|quickest| is_much_slower(path.mean(), quickest))
    }
}
