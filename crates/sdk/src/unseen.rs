//! A write that the volume has refused, until the program has learnt of that.

use crate::driver::Driver;
use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

static REFUSALS: AtomicU64 = AtomicU64::new(0);

thread_local! {
    /// How many refusals there had been when this thread was last given a failure of the volume.
    static TOLD: Cell<u64> = const { Cell::new(0) };
}

/// Dropping it ends the instance, unless this thread has been given a failure since the refusal.
/// A caller that stops at the first error of a batch thus drops the rest freely.
pub(crate) struct UnseenRefusal {
    pub driver: Arc<Driver>,
    number: u64,
}

impl UnseenRefusal {
    pub fn new(driver: &Arc<Driver>) -> Self {
        Self { driver: driver.clone(), number: REFUSALS.fetch_add(1, Ordering::SeqCst) + 1 }
    }

    pub fn note_failure_given() {
        TOLD.set(REFUSALS.load(Ordering::SeqCst));
    }
}

impl Drop for UnseenRefusal {
    fn drop(&mut self) {
        if TOLD.get() < self.number {
            self.driver.note_dropped_write();
        }
    }
}
