//! The rate at which requests come.

use std::time::Duration;

const WINDOW: Duration = Duration::from_millis(10);

#[derive(Debug, Clone, Default)]
pub(crate) struct Flow {
    since: Duration,
    requests: usize,
    /// In each of the last two windows.
    per_milli: [usize; 2],
}

impl Flow {
    pub fn count(&mut self, requests: usize, now: Duration) {
        self.requests += requests;
        if now - self.since >= WINDOW {
            let rate = self.requests * 1000 / (now - self.since).as_micros() as usize;
            *self = Self { since: now, requests: 0, per_milli: [self.per_milli[1], rate] };
        }
    }

    /// The lesser, so that the burst after a stall does not count.
    pub fn per_milli(&self) -> usize {
        self.per_milli[0].min(self.per_milli[1])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rate_counts_once_it_has_lasted_and_until_a_pause() {
        let (mut flow, mut now) = (Flow::default(), Duration::ZERO);
        let mut rate_after = |batches, size, micros_apart| {
            for _ in 0..batches {
                now += Duration::from_micros(micros_apart);
                flow.count(size, now);
            }
            flow.per_milli()
        };
        assert_eq!(rate_after(80, 50, 250), 200);
        assert_eq!(rate_after(40, 500, 250), 200);
        assert_eq!(rate_after(40, 500, 250), 2000);
        assert_eq!(rate_after(1, 50, 50_000), 1);
    }
}
