//! Spreads a boot storm over a second or so, since each boot also costs relays, logs and every voter's core.

use std::time::{Duration, Instant};
use tallyguard_io::RateLimit;

/// The voters that are up share this pace, so they welcome 15,000 launches a second.
const GAP_IN_THE_CELL: Duration = Duration::from_nanos(1_000_000_000 / 15_000);
/// A thread that wakes late may catch up by this much.
const SLACK: Duration = Duration::from_millis(4);

pub struct LaunchPace {
    pub voters_up: u32,
    limit: RateLimit,
}

impl LaunchPace {
    pub fn new(now: Instant) -> Self {
        Self { voters_up: 1, limit: RateLimit::new(SLACK, now) }
    }

    pub fn rest_after_a_launch(&mut self, now: Instant) -> Duration {
        self.limit.charge(GAP_IN_THE_CELL * self.voters_up, now);
        self.limit.owed(now).saturating_sub(SLACK)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_voters_that_are_up_share_the_pace() {
        let thousands_in_a_second = |voters_up| {
            let mut now = Instant::now();
            let mut pace = LaunchPace { voters_up, ..LaunchPace::new(now) };
            let (end, mut launches) = (now + Duration::from_secs(1), 0);
            while now < end {
                now += Duration::from_micros(50);
                now += pace.rest_after_a_launch(now);
                launches += 1;
            }
            launches / 1000
        };
        assert_eq!([5, 3, 1].map(thousands_in_a_second), [3, 5, 15]);
    }
}
