//! A leaky bucket whose unit is time: work is charged as a duration, which the clock pays off.

use std::time::{Duration, Instant};

pub struct RateLimit {
    /// How much may be owed before the limit is reached.
    burst: Duration,
    /// When all that was charged will have been paid off.
    paid_at: Instant,
}

impl RateLimit {
    pub fn new(burst: Duration, now: Instant) -> Self {
        Self { burst, paid_at: now }
    }

    pub fn charge(&mut self, cost: Duration, now: Instant) {
        self.paid_at = self.paid_at.max(now) + cost;
    }

    pub fn refund(&mut self, cost: Duration) {
        self.paid_at = self.paid_at.checked_sub(cost).unwrap_or(self.paid_at);
    }

    pub fn owed(&self, now: Instant) -> Duration {
        self.paid_at.saturating_duration_since(now)
    }

    pub fn is_exceeded(&self, now: Instant) -> bool {
        self.paid_at > now + self.burst
    }
}
