//! How long a connection's calls wait for a lock or the volume, and whether they are to stop.

use crate::mutex::lock;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tallyguard_sdk::Error;

#[derive(Default)]
pub struct Patience {
    timeout_ms: AtomicU64,
    is_interrupted: AtomicBool,
    /// How a write of this call has timed out. The call then waits for the volume no more.
    expiry: Mutex<Option<Error>>,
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

    pub fn expiry(&self) -> Option<Error> {
        lock(&self.expiry).clone()
    }

    pub fn set_expiry(&self, expiry: Option<Error>) {
        *lock(&self.expiry) = expiry;
    }

    /// Returns what it was.
    pub fn set_interrupted(&self, is_interrupted: bool) -> bool {
        self.is_interrupted.swap(is_interrupted, Relaxed)
    }
}
