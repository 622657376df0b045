//! A call's reading of the disk, which goes on after the call has returned.

use crate::Error;
use crate::driver::{Driver, LookupEnd};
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
    result: Arc<Mutex<Option<LateResult<T>>>>,
}

type LateResult<T> = Result<ResultMaker<T>, Error>;

/// It is run when the caller takes the result, so results that wait for their callers can share their bytes.
pub(crate) type ResultMaker<T> = Box<dyn FnOnce() -> T + Send>;

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl<T: Clone + Send + 'static> ReadProgress<T> {
    pub fn new() -> Arc<Self> {
        Arc::new(Self(Mutex::new(ReadStage::Reading(None))))
    }

    pub fn ending(self: Arc<Self>, outcome: T) -> LookupEnd {
        Box::new(move || {
            let before = std::mem::replace(&mut *lock(&self.0), ReadStage::Ended(outcome));
            if let ReadStage::Reading(Some(waiter)) = before {
                waiter.wake();
            }
        })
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
    /// For the call that has `ticket`, with the function that takes what was read.
    #[allow(clippy::type_complexity, reason = "an `impl` type can have no alias")]
    pub fn new(
        driver: &Arc<Driver>,
        ticket: Ticket,
    ) -> (Self, impl FnOnce(&Arc<Driver>, LateResult<T>) -> LookupEnd + Send + use<T>) {
        let (progress, result) = (ReadProgress::new(), Arc::new(Mutex::new(None)));
        let (shared, slot, in_flight) = (progress.clone(), result.clone(), driver.begin_a_read());
        let finish = move |driver: &Arc<Driver>, read| {
            let _in_flight = in_flight;
            shared.ending(driver.confirming(read, ticket).map(|(result, ticket)| {
                *lock(&slot) = Some(result);
                ticket
            }))
        };
        (Self { progress, result }, finish)
    }

    /// Runs `read` on the volume's pool.
    pub fn start(
        driver: &Arc<Driver>,
        ticket: Ticket,
        read: impl FnOnce(&Arc<Driver>) -> Result<T, Error> + Send + 'static,
    ) -> Self {
        let ((late, finish), own) = (Self::new(driver, ticket), driver.clone());
        driver.read_on_pool(move || {
            let end = finish(&own, read(&own).map(|result| Box::new(|| result) as _));
            drop(own);
            end();
        });
        late
    }
}

impl<T> LateRead<T> {
    /// None until the read has ended.
    pub fn take(&self) -> Option<Result<T, Error>> {
        lock(&self.result).take().map(|read| read.map(|make| make()))
    }
}
