//! A histogram of waits that can be merged across threads and machines.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Percentiles are rounded up, by less than 1%. The longest wait is exact.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Waits {
    micros: Histogram<u32>,
    longest: u64,
}

#[derive(Serialize, Deserialize)]
struct Stored {
    /// Microseconds, and how many waits took that long.
    counts: Vec<(u64, u32)>,
    longest: u64,
}

impl Default for Waits {
    fn default() -> Self {
        Self { micros: Histogram::new(2).expect("two digits are allowed"), longest: 0 }
    }
}

impl Waits {
    pub fn record(&mut self, wait: Duration) {
        self.add(wait.as_micros() as u64, 1);
    }

    fn add(&mut self, micros: u64, count: u32) {
        self.micros.record_n(micros, count).expect("the histogram grows");
        self.longest = self.longest.max(micros);
    }

    pub fn merge(&mut self, other: &Self) {
        self.micros.add(&other.micros).expect("the histogram grows");
        self.longest = self.longest.max(other.longest);
    }

    pub fn count(&self) -> u64 {
        self.micros.len()
    }

    pub fn quantile_ms(&self, quantile: f64) -> f64 {
        self.micros.value_at_quantile(quantile).min(self.longest) as f64 / 1e3
    }

    pub fn longest_ms(&self) -> f64 {
        self.longest as f64 / 1e3
    }
}

impl From<Waits> for Stored {
    fn from(Waits { micros, longest }: Waits) -> Self {
        let counts = micros.iter_recorded().map(|at| (at.value_iterated_to(), at.count_at_value()));
        Self { counts: counts.collect(), longest }
    }
}

impl From<Stored> for Waits {
    fn from(Stored { counts, longest }: Stored) -> Self {
        let mut waits = Self::default();
        counts.into_iter().for_each(|(micros, count)| waits.add(micros.min(longest), count));
        waits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_and_stored_waits_keep_their_percentiles() {
        let (mut low, mut high) = (Waits::default(), Waits::default());
        (1..=900).for_each(|millis| low.record(Duration::from_millis(millis)));
        (901..=1000).for_each(|millis| high.record(Duration::from_millis(millis)));
        low.merge(&serde_json::from_str(&serde_json::to_string(&high).unwrap()).unwrap());
        assert_eq!((low.count(), low.longest_ms()), (1000, 1000.0));
        assert!((500.0..505.0).contains(&low.quantile_ms(0.5)));
        assert!((990.0..1000.0).contains(&low.quantile_ms(0.99)));
        assert_eq!(Waits::default().quantile_ms(0.99), 0.0);
    }
}
