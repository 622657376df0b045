//! A call's reading of the disk, which goes on after the call has returned.

use crate::Error;
use crate::driver::Driver;
use crate::instance::Ticket;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Poll, Waker};

/// How far a task on the pool has come.
pub(crate) struct ReadProgress<T>(Mutex<ReadStage<T>>);

enum ReadStage<T> {
    Reading(Option<Waker>),
    Ended(T),
}

/// It ends with the ticket that the call's result then waits for.
pub(crate) type CallProgress = Arc<ReadProgress<Result<Ticket, Error>>>;

pub(crate) struct LateRead<T> {
    pub progress: CallProgress,
    result: Arc<Mutex<Option<Result<T, Error>>>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl<T: Clone + Send + 'static> ReadProgress<T> {
    pub fn start(
        driver: &Arc<Driver>,
        task: impl FnOnce(&Arc<Driver>) -> T + Send + 'static,
    ) -> Arc<Self> {
        let progress = Arc::new(Self(Mutex::new(ReadStage::Reading(None))));
        let (own, shared) = (driver.clone(), progress.clone());
        driver.read_on_pool(move || {
            let ended = ReadStage::Ended(task(&own));
            // The caller may be about to drop its last handle, and expect the volume to be gone.
            drop(own);
            let before = std::mem::replace(&mut *lock(&shared.0), ended);
            if let ReadStage::Reading(Some(waiter)) = before {
                waiter.wake();
            }
        });
        progress
    }

    pub fn poll(&self, waker: &Waker) -> Poll<T> {
        match &mut *lock(&self.0) {
            ReadStage::Ended(outcome) => Poll::Ready(outcome.clone()),
            ReadStage::Reading(waiter) => {
                *waiter = Some(waker.clone());
                Poll::Pending
            }
        }
    }
}

impl<T: Send + 'static> LateRead<T> {
    /// Runs `read` on the volume's pool, for the call that has `ticket`.
    pub fn start(
        driver: &Arc<Driver>,
        ticket: Ticket,
        read: impl FnOnce(&Arc<Driver>) -> Result<T, Error> + Send + 'static,
    ) -> Self {
        let result = Arc::new(Mutex::new(None));
        let slot = result.clone();
        let progress = ReadProgress::start(driver, move |driver| {
            let (result, ticket) = driver.confirming(read(driver), ticket)?;
            *lock(&slot) = Some(result);
            Ok(ticket)
        });
        Self { progress, result }
    }
}

impl<T> LateRead<T> {
    /// None until the read has ended.
    pub fn take(&self) -> Option<Result<T, Error>> {
        lock(&self.result).take()
    }
}
