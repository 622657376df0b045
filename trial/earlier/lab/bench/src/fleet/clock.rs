//! The one clock of a run and its history.

use std::time::{Duration, Instant};
use tallyguard_adversary::test_node::trace::monotonic_ns;

/// The machine's monotonic clock, which the nodes' traces use too. It never reads ahead of that,
/// unless it must go on from the clock of a run before a reboot.
pub struct Clock {
    origin: Instant,
    at_origin: Duration,
}

impl Clock {
    pub fn after(earlier: Duration) -> Self {
        let at_origin = Duration::from_nanos(monotonic_ns()).max(earlier + Duration::from_nanos(1));
        Self { origin: Instant::now(), at_origin }
    }

    pub fn now(&self) -> Duration {
        self.at_origin + self.origin.elapsed()
    }

    pub fn instant(&self, time: Duration) -> Instant {
        self.origin + time.saturating_sub(self.at_origin)
    }
}
