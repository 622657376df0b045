//! How long one link's answers for one cell take, smoothed as TCP smooths its round trips.

use std::time::{Duration, Instant};

/// An answer is not late until it has taken at least this much longer than usual.
const LEAST_MARGIN: Duration = Duration::from_millis(7);
/// A sample moves the estimate by this fraction of its error.
const GAIN: u32 = 8;
/// The answers in one packet say no more than the first does.
const SAMPLE_GAP: Duration = Duration::from_millis(1);
const FRESH_FOR: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, Copy)]
pub(crate) struct Latency {
    pub mean: Duration,
    deviation: Duration,
    sampled: Instant,
}

impl Latency {
    pub fn new(sample: Duration, now: Instant) -> Self {
        Self { mean: sample, deviation: Duration::ZERO, sampled: now }
    }

    /// An error counts for no more than the margin, so one slow request moves the estimate little.
    pub fn add(&mut self, sample: Duration, now: Instant) {
        if now < self.sampled + SAMPLE_GAP {
            return;
        }
        let sample = sample.min(self.late_after());
        let error = sample.abs_diff(self.mean).min(self.margin());
        self.deviation = (self.deviation * (GAIN - 1) + error) / GAIN;
        self.mean = (self.mean * (GAIN - 1) + sample) / GAIN;
        self.sampled = now;
    }

    pub fn is_fresh(&self, now: Instant) -> bool {
        now < self.sampled + FRESH_FOR
    }

    pub fn late_after(&self) -> Duration {
        self.mean + self.margin()
    }

    fn margin(&self) -> Duration {
        (4 * self.deviation).max(self.mean / 2).max(LEAST_MARGIN)
    }
}
