//! Lets each rule say when it next needs the time, at the place where it compares with it.

use std::time::Duration;

/// The earliest of the times that something waits for.
#[derive(Debug, Clone, Copy)]
pub(crate) struct NextWake {
    now: Duration,
    pub at: Duration,
}

impl NextWake {
    pub fn new(now: Duration) -> Self {
        Self { now, at: Duration::MAX }
    }

    /// Whether `time` has come. If not, the wake is no later than that.
    pub fn is_due(&mut self, time: Duration) -> bool {
        if time > self.now {
            self.at = self.at.min(time);
        }
        time <= self.now
    }
}
