//! How long a connection's calls wait for a lock, and whether they are to stop.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

#[derive(Default)]
pub struct Patience {
    timeout_ms: AtomicU64,
    is_interrupted: AtomicBool,
}

impl Patience {
    pub fn timeout(&self) -> Duration {
        Duration::from_millis(self.timeout_ms.load(Relaxed))
    }

    pub fn set_timeout(&self, timeout: Duration) {
        self.timeout_ms.store(timeout.as_millis().try_into().unwrap_or(u64::MAX), Relaxed);
    }

    pub fn is_interrupted(&self) -> bool {
        self.is_interrupted.load(Relaxed)
    }

    /// Returns what it was.
    pub fn set_interrupted(&self, is_interrupted: bool) -> bool {
        self.is_interrupted.swap(is_interrupted, Relaxed)
    }
}
