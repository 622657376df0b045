//! How long a link has been taking to speak after a probe.

use std::time::{Duration, Instant};

const SAMPLES: usize = 5;
const LONGEST_KEPT_FOR: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(super) struct ProbeTimes {
    /// Newest first.
    samples: [Duration; SAMPLES],
    /// And when that was.
    longest: Option<(Duration, Instant)>,
}

impl ProbeTimes {
    pub fn add(&mut self, took: Duration, now: Instant) {
        self.samples.rotate_right(1);
        self.samples[0] = took;
        self.longest.take_if(|&mut (most, since)| took >= most || since + LONGEST_KEPT_FOR <= now);
        self.longest.get_or_insert((took, now));
    }

    /// The median, so that one hiccup of the network does not move it, or the latest if that is less.
    pub fn usual(&self) -> Duration {
        let mut samples = self.samples;
        samples.sort_unstable();
        samples[SAMPLES / 2].min(self.samples[0])
    }

    pub fn longest(&self) -> Duration {
        self.longest.map_or(Duration::ZERO, |(took, _)| took)
    }
}
