//! Spreads a boot storm over a few seconds, so that running programs hardly feel it.
//!
//! Each boot also costs relays, logs and every voter's core, and a node can welcome several times as
//! many as those take unnoticed. But launches have timeouts, so a storm that lasts gets full speed.
//! So does a whole fleet that boots together, since nobody was running when it began.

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
    found_programs_running: bool,
}

impl LaunchPace {
    pub fn new(now: Instant) -> Self {
        Self { next: now, storm: RateLimit::new(PACED_FOR, now), found_programs_running: false }
    }

    pub fn rest_after_a_launch(&mut self, programs_are_running: bool, now: Instant) -> Duration {
        if self.storm.owed(now).is_zero() {
            self.found_programs_running = programs_are_running;
        }
        if self.storm.owed(now) < 2 * PACED_FOR {
            self.storm.charge(2 * GAP, now);
        }
        if self.storm.is_exceeded(now) || !self.found_programs_running {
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
    fn a_storm_programs_are_running_at_first_if_programs_were_running_before_it() {
        let mut now = Instant::now();
        let mut pace = LaunchPace::new(now);
        for (were_running, paced) in [(true, 1), (false, 10), (true, 1)] {
            pace.rest_after_a_launch(were_running, now);
            let launches_in_a_second = |_| {
                let (end, mut launches) = (now + Duration::from_secs(1), 0);
                while now < end {
                    now += Duration::from_micros(100);
                    now += pace.rest_after_a_launch(true, now);
                    launches += 1;
                }
                (launches + 100) / 1000
            };
            assert_eq!([(); 6].map(launches_in_a_second), [paced, paced, paced, paced, 10, 10]);
            now += Duration::from_secs(9);
        }
    }
}
