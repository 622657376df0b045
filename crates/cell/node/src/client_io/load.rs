//! Whether the clients make more work than the core can do on the side.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// Work is weighed in bytes of requests. A read and the write of its answers cost as much as these.
pub const CALL_WEIGHT: usize = 2 << 10;
const WINDOW: Duration = Duration::from_millis(20);
/// This much takes about two fifths of a window.
const BUSY: usize = 1280 << 10;
/// It is more than relays give one coordinator while there are others, so a burst has no lasting effect.
const CALM: usize = BUSY * 9 / 10;

/// Where the doors count their work.
#[derive(Clone, Default)]
pub struct LoadMeter(Arc<AtomicUsize>);

impl LoadMeter {
    pub fn add(&self, weight: usize) {
        if weight > 0 {
            self.0.fetch_add(weight, Relaxed);
        }
    }
}

pub struct ClientLoad {
    pub meter: LoadMeter,
    /// The other coordinators' rounds leave the core no time for clients, however few.
    pub has_heavy_rounds: bool,
    window_start: Instant,
    is_busy: bool,
}

impl ClientLoad {
    pub fn new(now: Instant) -> Self {
        Self {
            meter: LoadMeter::default(),
            has_heavy_rounds: false,
            window_start: now,
            is_busy: false,
        }
    }

    pub fn is_busy(&self) -> bool {
        self.is_busy || self.has_heavy_rounds
    }

    /// It turns busy at once, and calm only after a whole window.
    pub fn review(&mut self, now: Instant) {
        self.is_busy |= self.meter.0.load(Relaxed) >= BUSY;
        if now >= self.window_start + WINDOW {
            self.window_start = now;
            self.is_busy &= self.meter.0.swap(0, Relaxed) >= CALM;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_counts_at_once_and_only_a_calm_window_ends_it() {
        let mut now = Instant::now();
        let mut load = ClientLoad::new(now);
        let mut is_busy_after = |time, weight| {
            now += time;
            load.meter.add(weight);
            load.review(now);
            load.is_busy()
        };
        assert!(!is_busy_after(WINDOW, BUSY - 1));
        assert!(!is_busy_after(Duration::ZERO, BUSY - 1));
        assert!(is_busy_after(Duration::ZERO, 1));
        assert!(is_busy_after(WINDOW, 0));
        assert!(is_busy_after(WINDOW, CALM));
        assert!(is_busy_after(WINDOW / 2, 0));
        assert!(!is_busy_after(WINDOW / 2, CALM - 1));
        load.has_heavy_rounds = true;
        assert!(load.is_busy());
    }
}
