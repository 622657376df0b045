//! Spreads a boot storm over a few seconds, so that running programs hardly feel it.
//!
//! Each boot also costs relays, logs and every voter's core, and a node can welcome several times as
//! many as those take unnoticed. But launches have timeouts, so a storm that lasts gets full speed.

use std::time::{Duration, Instant};
use tallyguard_io::RateLimit;

/// Five nodes then welcome 15,000 launches in 3 s.
const GAP: Duration = Duration::from_millis(1);
const PACED_FOR: Duration = Duration::from_secs(4);
/// A thread that wakes late may catch up by this much.
const SLACK: Duration = Duration::from_millis(4);

pub struct LaunchPace {
    next: Instant,
    /// It grows as time passes while launches come at the full pace, and shrinks below half of it.
    storm: RateLimit,
}

impl LaunchPace {
    pub fn new(now: Instant) -> Self {
        Self { next: now, storm: RateLimit::new(PACED_FOR, now) }
    }

    pub fn rest_after_a_launch(&mut self, now: Instant) -> Duration {
        if self.storm.owed(now) < 2 * PACED_FOR {
            self.storm.charge(2 * GAP, now);
        }
        if self.storm.is_exceeded(now) {
            return Duration::ZERO;
        }
        self.next = self.next.max(now) + GAP;
        self.next.saturating_duration_since(now + SLACK)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_storm_is_paced_at_first_and_again_after_a_calm() {
        let mut now = Instant::now();
        let mut pace = LaunchPace::new(now);
        for _ in 0..2 {
            let launches_in_a_second = |_| {
                let (end, mut launches) = (now + Duration::from_secs(1), 0);
                while now < end {
                    now += Duration::from_micros(100);
                    now += pace.rest_after_a_launch(now);
                    launches += 1;
                }
                (launches + 100) / 1000
            };
            assert_eq!([(); 6].map(launches_in_a_second), [1, 1, 1, 1, 10, 10]);
            now += Duration::from_secs(8);
        }
    }
}
