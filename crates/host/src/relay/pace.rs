//! When a relay sends what it has gathered.
//!
//! A packet costs a relay and a node as much as several requests do. So a relay whose requests come
//! thick sends when its last ones have been answered, or else on a fixed beat. Any other sends at
//! once. Nothing here depends on how far or slow a cell is, so a stalled one delays no other.

use std::time::{Duration, Instant};

/// The next beat may come this long after the last, if something has woken the relay anyway.
const SHORTEST_BEAT: Duration = Duration::from_micros(600);
/// The relay wakes for it after this long.
const LONGEST_BEAT: Duration = Duration::from_millis(1);
/// Fewer requests than this, in a beat or in flight, are not worth a wait.
const FEW: u32 = 4;

#[derive(Debug)]
pub(super) struct Pace {
    beat_at: Instant,
    since_beat: u32,
    /// Requests came thick before the last beat.
    is_thick: bool,
}

impl Pace {
    pub fn new(now: Instant) -> Self {
        Self { beat_at: now, since_beat: 0, is_thick: false }
    }

    pub fn count_request(&mut self) {
        self.since_beat = self.since_beat.saturating_add(1);
    }

    /// Whether packets may leave now.
    pub fn release(&mut self, in_flight: u32, now: Instant) -> bool {
        let elapsed = now - self.beat_at;
        if elapsed >= Duration::from_micros(crate::knob(0, 600)) {
            let is_thick = Duration::from_micros(crate::knob(1, 1000)) * self.since_beat >= FEW * elapsed.max(Duration::from_micros(crate::knob(1, 1000)));
            *self = Self { beat_at: now, since_beat: 0, is_thick };
        }
        self.beat_at == now || self.held_until(in_flight).is_none()
    }

    /// When the next packets must leave. None if they need not wait.
    pub fn held_until(&self, in_flight: u32) -> Option<Instant> {
        (self.is_thick && in_flight >= FEW).then(|| self.beat_at + Duration::from_micros(crate::knob(1, 1000)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many packets carry 3,000 requests that come this far apart.
    fn packets(micros_apart: u64, in_flight: u32) -> usize {
        let start = Instant::now();
        let mut pace = Pace::new(start);
        let sends = |&number: &u64| {
            pace.count_request();
            pace.release(in_flight, start + Duration::from_micros(number * micros_apart))
        };
        (1..=3000).filter(sends).count()
    }

    #[test]
    fn only_requests_that_come_thick_behind_unanswered_ones_wait() {
        assert_eq!(packets(10, FEW - 1), 3000);
        assert_eq!(packets(300, 100_000), 3000);
        assert!(packets(10, FEW) < 150);
    }

    #[test]
    fn the_beat_does_not_slow_down_with_the_cell() {
        assert_eq!(packets(10, 100_000), packets(10, FEW));
    }

    #[test]
    fn the_last_request_of_a_burst_leaves_on_the_beat_and_the_next_does_not_wait() {
        let start = Instant::now();
        let (mut pace, beat) = (Pace::new(start), start + Duration::from_micros(crate::knob(0, 600)));
        (0..100).for_each(|_| pace.count_request());
        assert!(pace.release(100, beat));
        pace.count_request();
        assert!(!pace.release(100, beat + Duration::from_micros(crate::knob(0, 600)) / 2));
        assert_eq!(pace.held_until(100), Some(beat + Duration::from_micros(crate::knob(1, 1000))));
        assert!(pace.release(100, beat + Duration::from_micros(crate::knob(1, 1000))));
        assert_eq!(pace.held_until(100), None);
    }
}
