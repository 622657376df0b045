//! The reads of segments that are in flight outside the lock. A close or a destroy waits for them, since it ends the
//! links to the stores or removes the files.

use super::{Driver, DriverState};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

#[derive(Default)]
pub(super) struct ReadsInFlight {
    count: AtomicUsize,
    /// From a close on, the instance hears of each that ends.
    are_awaited: AtomicBool,
}

/// One of them, until this is dropped.
pub(crate) struct ReadInFlight(Arc<Driver>);

impl Driver {
    pub(crate) fn begin_a_read(self: &Arc<Self>) -> ReadInFlight {
        self.aids().in_flight.count.fetch_add(1, SeqCst);
        ReadInFlight(self.clone())
    }

    pub(crate) fn await_the_reads(&self, state: &mut DriverState) {
        let Some(reads) = self.read_aids.get().map(|aids| &aids.in_flight) else { return };
        reads.are_awaited.store(true, SeqCst);
        state.instance.note_reads_in_flight(reads.count.load(SeqCst) > 0);
    }
}

impl Drop for ReadInFlight {
    fn drop(&mut self) {
        let (driver, reads) = (&self.0, &self.0.aids().in_flight);
        reads.count.fetch_sub(1, SeqCst);
        if reads.are_awaited.load(SeqCst) {
            driver.tell(|state| driver.await_the_reads(state));
        }
    }
}
