//! Waiting to be told that an instance has ended.

use crate::Error;
use crate::driver::Driver;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll};

/// The future of [`Volume::ended`](crate::Volume::ended). It resolves to the error that ended the instance.
///
/// From its first poll until it is dropped, an idle instance asks the mesh once a second whether it
/// still owns the volume.
#[must_use = "nothing is watched until this is polled"]
pub struct Ending {
    driver: Arc<Driver>,
    watcher: u64,
    asks: bool,
}

impl Ending {
    pub(crate) fn new(driver: &Arc<Driver>) -> Self {
        static WATCHERS: AtomicU64 = AtomicU64::new(0);
        let watcher = WATCHERS.fetch_add(1, Ordering::Relaxed);
        Self { driver: driver.clone(), watcher, asks: true }
    }

    /// Sends nothing while the instance is idle. It still learns of a recovery from its relay, but
    /// of a newer instance only at its next call.
    pub fn without_asking(mut self) -> Self {
        self.asks = false;
        self
    }

    /// Blocks this thread until the instance ends.
    pub fn wait(self) -> Error {
        pollster::block_on(self)
    }
}

impl Future for Ending {
    type Output = Error;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Error> {
        let serving = self.driver.step(|state| {
            state.set_watcher(self.watcher, Some((context.waker().clone(), self.asks)));
            state.instance.ended().cloned().map_or(Ok(()), Err)
        });
        serving.err().map_or(Poll::Pending, Poll::Ready)
    }
}

impl Drop for Ending {
    fn drop(&mut self) {
        self.driver.tell(|state| state.set_watcher(self.watcher, None));
    }
}

impl std::fmt::Debug for Ending {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.debug_struct("Ending").finish_non_exhaustive()
    }
}
