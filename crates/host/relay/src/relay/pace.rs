//! When a relay sends what it has gathered.
//!
//! A packet costs a relay and a node as much as dozens of requests do. So a relay whose requests come
//! thick sends when its last ones have been answered, or else on a beat. Any other sends at once.
//! Nothing here depends on how slow a cell is, so a stalled one delays no other.

use std::time::{Duration, Instant};

/// The last beat's work sets the next one's length, so that a relay always has time to rest.
const FOR_A_PACKET: Duration = Duration::from_micros(300);
const FOR_A_REQUEST: Duration = Duration::from_micros(12);
const LONGEST_BEAT: Duration = Duration::from_millis(1);
/// Fewer requests than this, in the longest beat or in flight, are not worth a wait.
const FEW: u32 = 4;

#[derive(Debug)]
pub(super) struct Pace {
    beat_at: Instant,
    /// What the last beat's packets and requests have earned, and the longest of their round trips.
    earned: Duration,
    distance: Duration,
    since_beat: u32,
    /// When the count of requests began, and the count.
    counted: (Instant, u32),
    /// Requests came thick in the last count.
    is_thick: bool,
}

impl Pace {
    pub fn new(now: Instant) -> Self {
        let (earned, distance, since_beat, is_thick) = Default::default();
        Self { beat_at: now, earned, distance, since_beat, counted: (now, 0), is_thick }
    }

    pub fn count_request(&mut self) {
        self.since_beat = self.since_beat.saturating_add(1);
        self.counted.1 = self.counted.1.saturating_add(1);
    }

    /// Whether a packet may leave now, on a link whose round trip is `distance`.
    pub fn release(&mut self, in_flight: u32, distance: Duration, now: Instant) -> bool {
        // It comes early if something has woken the relay anyway.
        if now - self.beat_at >= self.beat() * 3 / 5 {
            self.start_beat(now);
        }
        if self.beat_at == now {
            self.earned += FOR_A_PACKET;
            self.distance = self.distance.max(distance);
        }
        self.beat_at == now || self.held_until(in_flight).is_none()
    }

    /// When the next packets must leave. None if they need not wait.
    pub fn held_until(&self, in_flight: u32) -> Option<Instant> {
        (self.is_thick && in_flight >= FEW).then(|| self.beat_at + self.beat())
    }

    /// A beat much shorter than the network's own delay would only crowd that network.
    fn beat(&self) -> Duration {
        self.earned.max(self.distance * 3 / 2).clamp(FOR_A_PACKET, LONGEST_BEAT)
    }

    fn start_beat(&mut self, now: Instant) {
        self.earned = FOR_A_REQUEST * std::mem::take(&mut self.since_beat);
        (self.beat_at, self.distance) = (now, Duration::ZERO);
        let (elapsed, requests) = (now - self.counted.0, self.counted.1);
        if elapsed >= LONGEST_BEAT {
            (self.is_thick, self.counted) = (LONGEST_BEAT * requests >= FEW * elapsed, (now, 0));
        } else {
            self.is_thick |= requests >= FEW;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEAR: Duration = Duration::ZERO;

    /// How many beats carry 3,000 requests that come this far apart, with a packet for each of `links`.
    fn beats(micros_apart: u64, in_flight: u32, links: &[Duration]) -> usize {
        let start = Instant::now();
        let mut pace = Pace::new(start);
        let sends = |&number: &u64| {
            let now = start + Duration::from_micros(number * micros_apart);
            pace.count_request();
            links.iter().all(|&distance| pace.release(in_flight, distance, now))
        };
        (1..=3000).filter(sends).count()
    }

    #[test]
    fn only_requests_that_come_thick_behind_unanswered_ones_wait() {
        assert_eq!(beats(10, FEW - 1, &[NEAR]), 3000);
        assert_eq!(beats(300, 100_000, &[NEAR]), 3000);
        assert!(beats(10, FEW, &[NEAR]) < 150);
    }

    #[test]
    fn the_beat_does_not_slow_down_with_the_cell() {
        assert_eq!(beats(10, 100_000, &[NEAR]), beats(10, FEW, &[NEAR]));
    }

    #[test]
    fn only_a_relay_with_one_near_cell_has_a_quick_beat() {
        let slow = beats(40, FEW, &[LONGEST_BEAT]);
        assert!(beats(40, FEW, &[NEAR]) > 2 * slow);
        assert_eq!(beats(40, FEW, &[NEAR; 4]), slow);
        assert_eq!(beats(40, FEW, &[50 * LONGEST_BEAT; 10]), slow);
    }

    #[test]
    fn the_last_request_of_a_burst_leaves_on_the_beat_and_the_next_does_not_wait() {
        let start = Instant::now();
        let (mut pace, beat) = (Pace::new(start), start + LONGEST_BEAT);
        (0..100).for_each(|_| pace.count_request());
        assert!(pace.release(100, NEAR, beat));
        pace.count_request();
        assert!(!pace.release(100, NEAR, beat + LONGEST_BEAT / 2));
        assert_eq!(pace.held_until(100), Some(beat + LONGEST_BEAT));
        assert!(pace.release(100, NEAR, beat + LONGEST_BEAT));
        assert_eq!(pace.held_until(100), None);
    }
}
