//! Whether the disk can afford two copies of a large frame.
//!
//! They save a sync, but a cloud's disk limits bytes, and holds back the writes that go over. So
//! after a few such stalls, large frames are written once for a while.

use std::time::{Duration, Instant};

/// Frames of up to this size are always written twice.
const SMALL: u64 = 32 << 10;
/// A write has stalled if it took this long, and so many times as long as the one before. A disk
/// that is always slow gains most from saving a sync.
const LEAST_STALL: Duration = Duration::from_millis(6);
const STALL_FACTOR: u32 = 4;
/// No stall counts for more, so a hiccup or two change nothing.
const MOST_COUNTED: Duration = Duration::from_millis(20);
const TOLERATED: Duration = Duration::from_millis(50);
/// A stall is forgotten over this many times its length.
const FORGETTING_FACTOR: u32 = 20;
/// A busy neighbour causes such stalls too. So thrift is short at first, and grows if they come back
/// within the longest.
const FIRST_THRIFT: Duration = Duration::from_secs(1);
const THRIFT_GROWTH: u32 = 4;
const LONGEST_THRIFT: Duration = Duration::from_secs(64);

pub struct Doubling {
    stalled: Duration,
    last_took: Duration,
    last_end: Instant,
    thrift: Duration,
    thrifty_until: Instant,
}

impl Doubling {
    pub fn new(now: Instant) -> Self {
        let (stalled, last_took, thrift) = Default::default();
        Self { stalled, last_took, last_end: now, thrift, thrifty_until: now }
    }

    pub fn affords(&self, size: u64) -> bool {
        size <= SMALL || self.last_end >= self.thrifty_until
    }

    /// Takes every write and sync. `doubled` is the size of its second copy, if it has one.
    pub fn note(&mut self, doubled: u64, began: Instant, now: Instant) {
        let (took, elapsed) = (now - began, now - std::mem::replace(&mut self.last_end, now));
        let limit = LEAST_STALL.max(STALL_FACTOR * std::mem::replace(&mut self.last_took, took));
        self.stalled = self.stalled.saturating_sub(elapsed / FORGETTING_FACTOR);
        if doubled > SMALL && took >= limit {
            self.stalled += took.min(MOST_COUNTED);
        }
        if self.stalled > TOLERATED {
            self.thrift = match now < self.thrifty_until + LONGEST_THRIFT {
                true => (THRIFT_GROWTH * self.thrift).clamp(FIRST_THRIFT, LONGEST_THRIFT),
                false => FIRST_THRIFT,
            };
            (self.stalled, self.thrifty_until) = (Duration::ZERO, now + self.thrift);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LARGE: u64 = 2 * SMALL;

    /// After writes that took so many milliseconds, one behind the other.
    fn after(doubled: u64, times: impl Iterator<Item = u64>) -> Doubling {
        let mut doubling = Doubling::new(Instant::now());
        for took in times.map(Duration::from_millis) {
            doubling.note(doubled, doubling.last_end, doubling.last_end + took);
        }
        doubling
    }

    fn stalls(length: u64, every: u64) -> impl Iterator<Item = u64> {
        (1..=10 * every).map(move |number| if number % every == 0 { length } else { 1 })
    }

    #[test]
    fn a_disk_that_keeps_holding_back_large_frames_gets_them_once_for_a_while() {
        let mut doubling = after(LARGE, stalls(20, 80));
        assert!(doubling.affords(SMALL) && !doubling.affords(LARGE));
        let later = doubling.last_end + LONGEST_THRIFT;
        doubling.note(0, later, later);
        assert!(doubling.affords(LARGE));
    }

    #[test]
    fn thrift_lasts_longer_each_time_that_the_stalls_come_back() {
        let mut doubling = Doubling::new(Instant::now());
        let spells = [0, 0, 0, 0, 0, 64].map(|calm| {
            let start = doubling.thrifty_until + Duration::from_secs(calm);
            doubling.note(0, start, start);
            for took in [20, 1, 20, 1, 20].map(Duration::from_millis) {
                doubling.note(LARGE, doubling.last_end, doubling.last_end + took);
            }
            (doubling.thrifty_until - doubling.last_end).as_secs()
        });
        assert_eq!(spells, [1, 4, 16, 64, 64, 1]);
    }

    #[test]
    fn rare_hiccups_a_slow_disk_and_a_limit_on_operations_cost_no_second_sync() {
        assert!(after(LARGE, stalls(500, 1000)).affords(LARGE));
        assert!(after(LARGE, [1].into_iter().chain([30; 100])).affords(LARGE));
        assert!(after(SMALL, stalls(20, 80)).affords(LARGE));
    }
}
