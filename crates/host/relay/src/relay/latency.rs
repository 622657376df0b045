//! How long answers usually take.

use std::time::{Duration, Instant};

/// An answer is not late until it has taken at least this much longer than usual.
pub(super) const LEAST_MARGIN: Duration = Duration::from_millis(7);
/// A sample moves the estimate by this fraction of its error.
const GAIN_UP: u32 = 16;
const GAIN_DOWN: u32 = 8;
const GAIN_OF_LEAST: u32 = 128;
/// The answers in one packet say no more than the first does.
const SAMPLE_GAP: Duration = Duration::from_millis(1);
pub(super) const FRESH_FOR: Duration = Duration::from_secs(1);

/// How much longer than `usual` an answer may take before it is late.
pub(super) fn margin(usual: Duration) -> Duration {
    LEAST_MARGIN.max(usual / 2)
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct Latency {
    pub mean: Duration,
    /// About the quickest of the last hundred samples.
    pub least: Duration,
    sampled: Instant,
}

impl Latency {
    pub fn new(sample: Duration, now: Instant) -> Self {
        Self { mean: sample, least: sample, sampled: now }
    }

    /// An error counts for no more than the margin, so one slow request moves the estimate little.
    pub fn add(&mut self, sample: Duration, now: Instant) {
        if now < self.sampled + SAMPLE_GAP {
            return;
        }
        let sample = sample.min(self.mean + margin(self.mean));
        let gain = if sample > self.mean { GAIN_UP } else { GAIN_DOWN };
        self.mean = (self.mean * (gain - 1) + sample) / gain;
        self.least = sample.min((self.least * (GAIN_OF_LEAST - 1) + sample) / GAIN_OF_LEAST);
        self.sampled = now;
    }

    pub fn is_fresh(&self, now: Instant) -> bool {
        now < self.sampled + FRESH_FOR
    }
}
