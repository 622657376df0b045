//! Whether a coordinator's requests come at a rate that only a near majority should store.

use std::time::Duration;

const WINDOW: Duration = Duration::from_millis(10);
/// Requests a millisecond. Keyhold's load gives each coordinator 80.
const HEAVY: u32 = 200;

#[derive(Debug, Clone, Default)]
pub(super) struct Flow {
    since: Duration,
    requests: u32,
    /// In the last whole window.
    is_heavy: bool,
}

impl Flow {
    pub fn count(&mut self, requests: usize, now: Duration) {
        if now - self.since >= WINDOW {
            let is_heavy = Duration::from_millis(1) * self.requests >= (now - self.since) * HEAVY;
            *self = Self { since: now, requests: 0, is_heavy };
        }
        self.requests = self.requests.saturating_add(requests as u32);
    }

    pub fn is_heavy(&self) -> bool {
        self.is_heavy
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_small_rounds_are_heavy_until_they_thin_out_or_pause() {
        let (mut flow, mut now) = (Flow::default(), Duration::ZERO);
        let mut is_heavy_after = |rounds, micros_apart| {
            for _ in 0..rounds {
                now += Duration::from_micros(micros_apart);
                flow.count(50, now);
            }
            flow.is_heavy()
        };
        assert!(is_heavy_after(100, 250));
        assert!(!is_heavy_after(100, 260));
        assert!(is_heavy_after(100, 250));
        assert!(!is_heavy_after(1, 50_000));
    }
}
