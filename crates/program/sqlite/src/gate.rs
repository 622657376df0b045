//! The one way out for a result or an error that depends on data.
//!
//! The gate is a read of the volume, made after the call's statements have run. It passes once the
//! mesh has confirmed this instance and acked every earlier write. If it fails, what the call found
//! is dropped, and the error's flags follow from the call's text alone.

use crate::mutex::lock;
use crate::session::SqlSession;
use crate::{ChangeCounts, Error, Result};
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use tallyguard_sdk::{CallWatch, Pending, Volume};

/// A connection's counters, as the latest call that has passed the gate left them.
#[derive(Default)]
pub(crate) struct Released {
    /// With that call's number.
    counts: Mutex<(u64, ChangeCounts)>,
    calls: std::sync::atomic::AtomicU64,
}

impl Released {
    pub fn counts(&self) -> ChangeCounts {
        lock(&self.counts).1
    }
}

pub(crate) struct Gate {
    confirmation: Pending<()>,
    /// Whether the call may take effect even if the gate fails.
    pub may_last: bool,
    counts: (u64, ChangeCounts),
    released: Arc<Released>,
    bytes: usize,
}

impl Gate {
    /// For the call that `session` has just run.
    pub fn after(session: &SqlSession, released: &Arc<Released>, may_last: bool) -> Self {
        let mut hold = session.db.context().hold.borrow_mut();
        let number = released.calls.fetch_add(1, std::sync::atomic::Ordering::Relaxed) + 1;
        Self {
            confirmation: hold.confirmation(),
            // A query can write, as FTS3's `optimize()` does.
            may_last: may_last || hold.sent_bytes().is_some(),
            counts: (number, session.db.counts()),
            released: released.clone(),
            bytes: hold.sent_bytes().unwrap_or(0),
        }
    }

    pub fn watch(&self) -> CallWatch {
        self.confirmation.watch()
    }
}

impl Future for Gate {
    type Output = Result<()>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<()>> {
        let outcome = ready!(Pin::new(&mut self.confirmation).poll(context)).map_err(Error::from);
        Poll::Ready(match outcome {
            Ok(()) => {
                let mut shown = lock(&self.released.counts);
                if shown.0 < self.counts.0 {
                    *shown = self.counts;
                }
                Ok(())
            }
            Err(error) if self.may_last => Err(error.doubted()),
            Err(error) => Err(error.bare()),
        })
    }
}

/// The result of a call that has been made, held back until the mesh has vouched for it.
/// Any executor can poll it, and dropping it cancels nothing.
///
/// Dropping one unseen whose write was refused, or could not be begun or committed, ends the
/// instance: see [`tallyguard_sdk::Error::DroppedWrite`].
#[must_use = "a commit is not saved, and a row is not true, until this resolves to Ok"]
pub struct Withheld<T> {
    result: Option<Result<T>>,
    /// None if the result depends on no data.
    gate: Option<Gate>,
    refusal: UnseenSqlRefusal,
}

/// The volume that a refused write was meant for, until the program has learnt of that.
#[derive(Default)]
struct UnseenSqlRefusal(Option<Volume>);

impl Drop for UnseenSqlRefusal {
    fn drop(&mut self) {
        let cause = || tallyguard_sdk::Error::BadRequest("a SQL write was refused".into());
        drop(self.0.take().map(|volume| volume.refused_write(cause())));
    }
}

impl<T> Withheld<T> {
    pub(crate) fn new(result: Result<T>, gate: Option<Gate>) -> Self {
        Self { result: Some(result), gate, refusal: UnseenSqlRefusal::default() }
    }

    /// Counts this as a refused write to `volume`, if its error is one that `is_refusal`.
    pub(crate) fn refused_if(
        mut self,
        volume: &Volume,
        is_refusal: impl FnOnce(&Error) -> bool,
    ) -> Self {
        if let Some(Err(error)) = &self.result
            && is_refusal(error)
        {
            self.refusal.0 = Some(volume.clone());
        }
        self
    }

    /// Changes the result that is held back. `convert` runs now, so it must let nothing out.
    pub(crate) fn and_then<U>(self, convert: impl FnOnce(T) -> Result<U>) -> Withheld<U> {
        let Self { result, gate, refusal } = self;
        Withheld { result: result.map(|result| result.and_then(convert)), gate, refusal }
    }

    /// How much the call committed. A caller that keeps calls in flight should bound the sum.
    pub fn committed_bytes(&self) -> usize {
        self.gate.as_ref().map_or(0, |gate| gate.bytes)
    }

    /// Blocks this thread until the mesh has answered.
    pub fn wait(self) -> Result<T> {
        self.gate.as_ref().map(Gate::watch).unwrap_or_default().block_on(self)
    }
}

impl Withheld<crate::Output> {
    /// The memory that its rows take, which a caller should bound too. It is not confirmed, so it
    /// must be used for nothing else.
    pub fn result_bytes(&self) -> usize {
        self.result.iter().flatten().map(|output| output.values.size()).sum()
    }
}

impl<T> Unpin for Withheld<T> {}

impl<T> Future for Withheld<T> {
    type Output = Result<T>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let passed = match &mut self.gate {
            Some(gate) => ready!(Pin::new(gate).poll(context)),
            None => Ok(()),
        };
        self.refusal.0 = None;
        let result = self.result.take().expect("a call is not polled after it has ended");
        Poll::Ready(passed.and(result))
    }
}
