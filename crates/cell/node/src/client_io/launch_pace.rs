//! Spreads launches out, since each boot also costs relays, logs and every voter's core.
//!
//! Nobody knows how large a burst will be, so each launch raises the pace for the next. A thousand
//! then take 0.4 s and leave the cores to the writes, and a whole zone's take under 1.5 s.

use std::time::{Duration, Instant};
use tallyguard_io::RateLimit;

/// In launches a second. The voters that are up share the pace.
const LEAST_PACE: u32 = 1_500;
const FULL_PACE: u32 = 15_000;
/// Each launch that is remembered adds so much to the pace.
const GAIN: u32 = 4;
/// One launch is forgotten after each such time, so a trickle raises nothing.
const FORGETTING: Duration = Duration::from_millis(2);
/// A thread that wakes late may catch up by this much.
const SLACK: Duration = Duration::from_millis(4);

pub struct LaunchPace {
    pub voters_up: u32,
    limit: RateLimit,
    /// The cell's recent launches, as the time that it takes to forget them.
    remembered: RateLimit,
}

impl LaunchPace {
    pub fn new(now: Instant) -> Self {
        let enough = FORGETTING * ((FULL_PACE - LEAST_PACE) / GAIN);
        Self {
            voters_up: 1,
            limit: RateLimit::new(SLACK, now),
            remembered: RateLimit::new(enough, now),
        }
    }

    pub fn rest_after_a_launch(&mut self, now: Instant) -> Duration {
        if !self.remembered.is_exceeded(now) {
            self.remembered.charge(FORGETTING * self.voters_up, now);
        }
        let launches = self.remembered.owed(now).div_duration_f64(FORGETTING) as u32;
        let pace = FULL_PACE.min(LEAST_PACE + GAIN * launches);
        self.limit.charge(Duration::from_secs(self.voters_up.into()) / pace, now);
        self.limit.owed(now).saturating_sub(SLACK)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One voter of a cell, on a made-up clock.
    struct Voter {
        pace: LaunchPace,
        now: Instant,
    }

    impl Voter {
        fn among(voters_up: u32) -> Self {
            let now = Instant::now();
            Self { pace: LaunchPace { voters_up, ..LaunchPace::new(now) }, now }
        }

        /// The tenths of a second in which it welcomes its share of the cell's `launches`.
        fn tenths_for(&mut self, launches: u32) -> u128 {
            let began = self.now;
            for _ in 0..launches / self.pace.voters_up {
                self.now += Duration::from_micros(50);
                self.now += self.pace.rest_after_a_launch(self.now);
            }
            ((self.now - began).as_millis() + 50) / 100
        }
    }

    #[test]
    fn a_burst_is_spread_out_and_a_storm_reaches_the_full_pace() {
        for voters in [5, 3, 1] {
            let tenths = [20, 1_000, 13_333].map(|it| Voter::among(voters).tenths_for(it));
            assert_eq!(tenths, [0, 4, 13], "among {voters}");
        }
    }

    #[test]
    fn a_storm_keeps_the_full_pace_and_is_forgotten_however_long_it_was() {
        let mut voter = Voter::among(5);
        voter.tenths_for(5_000);
        assert_eq!(voter.tenths_for(150_000), 100);
        voter.now += Duration::from_secs(7);
        assert_eq!(voter.tenths_for(1_000), 4);
    }

    #[test]
    fn a_trickle_does_not_hasten_the_next_burst() {
        let mut voter = Voter::among(5);
        for _ in 0..6_000 {
            voter.now += Duration::from_millis(10);
            assert_eq!(voter.pace.rest_after_a_launch(voter.now), Duration::ZERO);
        }
        assert_eq!(voter.tenths_for(1_000), 4);
    }
}
