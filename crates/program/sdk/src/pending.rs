//! The future of a call that the volume has already taken.

use crate::driver::{Driver, TakenCall};
use crate::instance::{CallKind, Ticket};
use crate::late_read::{CallProgress, LateRead};
use crate::unseen::{RefusalReason, UnseenRefusal};
use crate::{Attestation, Error, Proof};
use std::cell::Cell;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use tallyguard_protocol::token::{Credentials, EnclaveSigned};

thread_local! {
    static WRITES: Cell<u64> = const { Cell::new(0) };
}

/// For the SQLite adapter, whose error must cover all that a body has done. It counts the writes that
/// any volume has taken from this thread, other than the adapter's own.
#[doc(hidden)]
pub fn writes_of_this_thread() -> u64 {
    WRITES.get()
}

/// A call's result, held back until the mesh has vouched for it. Any executor can poll it.
///
/// The call was made when the method returned, so calls take effect in the order in which they
/// were made, however their futures are polled. Dropping this cancels nothing: a write goes on,
/// and is in doubt until a later call succeeds. If the volume refuses a write that is dropped
/// unseen, no later call does: see [`Error::DroppedWrite`].
#[must_use = "a write is not saved, and a read is not true, until this resolves to Ok"]
pub struct Pending<T, E = Error> {
    /// None if the call was turned away.
    call: Option<(Arc<Driver>, Ticket)>,
    result: Option<Result<T, E>>,
    /// In place of the result, while that is read from the disk.
    late: Option<Box<LateRead<T>>>,
    stamp: fn(&mut T, u64),
    refusal: UnseenRefusal,
}

/// Why a transaction wrote nothing.
pub(crate) enum WriteFailure<E> {
    Body(E),
    Volume(Error),
}

impl<E> From<Error> for WriteFailure<E> {
    fn from(error: Error) -> Self {
        Self::Volume(error)
    }
}

impl<T, E: From<Error>> Pending<T, E> {
    /// `stamp` puts the acked counter into the result.
    pub(crate) fn new(
        driver: &Arc<Driver>,
        taken: Result<(Result<T, E>, Ticket), Error>,
        stamp: fn(&mut T, u64),
    ) -> Self {
        let (call, result) = match taken {
            Ok((result, ticket)) => (Some((driver.clone(), ticket)), result),
            Err(error) => (None, Err(error.into())),
        };
        Self { call, result: Some(result), late: None, stamp, refusal: UnseenRefusal::default() }
    }

    /// Like [`Self::new`]. `has_refusal` says that the body met a limit, and so its own error counts as a refusal.
    pub(crate) fn write(
        driver: &Arc<Driver>,
        taken: TakenCall<T, WriteFailure<E>>,
        has_refusal: bool,
        stamp: fn(&mut T, u64),
    ) -> Self {
        let (is_refused, reason) = match &taken {
            Ok((Ok(_), _)) => (false, RefusalReason::Withheld),
            Ok((Err(WriteFailure::Body(_)), _)) => (has_refusal, RefusalReason::Withheld),
            Ok((Err(WriteFailure::Volume(why)), _)) => (true, RefusalReason::of(why)),
            Err(error) => (!error.is_fatal(), RefusalReason::Plain),
        };
        if taken.as_ref().is_ok_and(|(_, ticket)| ticket.changes_volume()) {
            WRITES.set(WRITES.get() + 1);
        }
        let error = |failure| match failure {
            WriteFailure::Body(own) => own,
            WriteFailure::Volume(why) => E::from(why),
        };
        let taken = taken.map(|(result, ticket)| (result.map_err(error), ticket));
        let refusal = UnseenRefusal { refused_by: is_refused.then(|| driver.clone()), reason };
        Self { refusal, ..Self::new(driver, taken, stamp) }
    }

    /// Counts a call that the volume has taken as a refused write, whatever its result.
    pub(crate) fn refused_if(mut self, is_refused: bool) -> Self {
        if let (true, Some((driver, _))) = (is_refused, &self.call) {
            self.refusal.refused_by = Some(driver.clone());
        }
        self
    }

    /// Blocks this thread until the call ends.
    ///
    /// # Errors
    /// Those of the call.
    pub fn wait(self) -> Result<T, E> {
        self.watch().block_on(self)
    }

    /// For a caller that cannot leave a refusal to be read later. It waits for the mesh only if a read has failed.
    ///
    /// # Errors
    /// The reason, if the call was refused. None if its writes passed a limit, since the mesh has
    /// not confirmed the state that the figures come from.
    #[doc(hidden)]
    pub fn unless_refused(mut self) -> Result<Self, Option<E>> {
        let is_refused = self.refusal.refused_by.take().is_some();
        match (&self.call, self.refusal.reason) {
            (Some(_), _) if !is_refused => Ok(self),
            (Some(_), RefusalReason::Withheld) => Err(None),
            (Some(_), RefusalReason::Unconfirmed) => Err(self.wait().err()),
            _ => Err(self.result.take().and_then(Result::err)),
        }
    }

    /// For the C library's queues, which hold a call until the program takes its result.
    #[doc(hidden)]
    pub fn watch(&self) -> CallWatch {
        let progress = self.late.as_ref().map(|late| late.progress.clone());
        CallWatch { call: self.call.clone(), progress, refused_by: self.refusal.refused_by.clone() }
    }
}

/// Follows a call without taking its result, so that a refusal does not count as seen.
#[doc(hidden)]
#[derive(Clone, Default)]
pub struct CallWatch {
    call: Option<(Arc<Driver>, Ticket)>,
    progress: Option<CallProgress>,
    refused_by: Option<Arc<Driver>>,
}

impl CallWatch {
    /// If it has not, `waker` is woken when it does.
    pub fn has_ended(&self, waker: &Waker) -> bool {
        poll_outcome(self.call.as_ref(), self.progress.as_ref(), waker).is_ready()
    }

    /// Whether it has its confirmation, and still reads the disk. Later calls may then end before it.
    pub fn is_late(&self, waker: &Waker) -> bool {
        self.progress.as_ref().is_some_and(|progress| {
            matches!(poll_outcome(self.call.as_ref(), None, waker), Poll::Ready(Ok(_)))
                && progress.poll(waker).is_pending()
        })
    }

    /// Blocks this thread on `result`, which ends when this call does.
    pub fn block_on<T>(&self, result: impl Future<Output = T>) -> T {
        match &self.call {
            Some((driver, _)) => driver.block_on(result),
            None => pollster::block_on(result),
        }
    }

    /// Says that the program will never see the result. A refused write then ends the instance.
    ///
    /// # Errors
    /// [`Error::DroppedWrite`], if it does.
    pub fn abandon(&self) -> Result<(), Error> {
        let Some(driver) = &self.refused_by else { return Ok(()) };
        driver.note_dropped_write();
        Err(Error::DroppedWrite)
    }
}

impl<T> Pending<T> {
    pub(crate) fn read(driver: &Arc<Driver>, taken: TakenCall<T>) -> Self {
        Self::new(driver, taken, |_, _| ())
    }

    pub(crate) fn late(driver: &Arc<Driver>, ticket: Ticket, read: LateRead<T>) -> Self {
        let (call, late) = (Some((driver.clone(), ticket)), Some(Box::new(read)));
        Self { call, result: None, late, stamp: |_, _| (), refusal: UnseenRefusal::default() }
    }
}

/// The counter of a call that has ended. One that has been turned away has ended at once.
fn poll_outcome(
    call: Option<&(Arc<Driver>, Ticket)>,
    progress: Option<&CallProgress>,
    waker: &Waker,
) -> Poll<Result<u64, Error>> {
    let Some((driver, ticket)) = call else { return Poll::Ready(Ok(0)) };
    let counter = ready!(driver.poll_call(*ticket, waker))?;
    match progress {
        Some(progress) => driver.poll_call(ready!(progress.poll(waker))?, waker),
        None => Poll::Ready(Ok(counter)),
    }
}

impl Pending<u64> {
    /// A call that resolves to its counter.
    pub(crate) fn counter(
        driver: &Arc<Driver>,
        taken: Result<Ticket, Error>,
        kind: CallKind,
    ) -> Self {
        let stamp = |it: &mut _, counter| *it = counter;
        match kind {
            CallKind::Write => Self::write(driver, taken.map(|it| (Ok(0), it)), false, stamp),
            _ => Self::new(driver, taken.map(|it| (Ok(0), it)), stamp),
        }
    }
}

impl<T, E> Unpin for Pending<T, E> {}

impl<T, E: From<Error>> Future for Pending<T, E> {
    type Output = Result<T, E>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let progress = self.late.as_ref().map(|late| &late.progress);
        let outcome = ready!(poll_outcome(self.call.as_ref(), progress, context.waker()));
        self.refusal.refused_by = None;
        let counter = outcome?;
        let late = self.late.as_ref().and_then(|late| Some(late.take()?.map_err(E::from)));
        let mut result =
            late.or(self.result.take()).expect("a call is not polled after it has ended");
        if let Ok(value) = &mut result {
            (self.stamp)(value, counter);
        }
        Poll::Ready(result)
    }
}

impl Driver {
    /// Makes a call that needs nothing of the storage.
    pub fn call(self: &Arc<Self>, kind: CallKind) -> Pending<u64> {
        Pending::counter(self, self.step(|state| state.instance.take_call(kind)), kind)
    }

    pub fn attest(self: &Arc<Self>, challenge: Vec<u8>) -> Pending<EnclaveSigned<Attestation>> {
        self.sign_as_owner(|credentials, _| credentials.sign(Attestation { challenge }))
    }

    pub fn prove(self: &Arc<Self>, challenge: Vec<u8>) -> Pending<Proof> {
        self.sign_as_owner(|launch, counter| Proof::new(launch, Attestation { challenge }, counter))
    }

    /// Releases what `sign` makes once the mesh has confirmed the owner and acked that counter.
    pub fn sign_as_owner<T>(
        self: &Arc<Self>,
        sign: impl FnOnce(&Credentials, u64) -> T,
    ) -> Pending<T> {
        let taken = self
            .step(|state| Ok((state.credentials()?, state.instance.take_call(CallKind::Read)?)));
        let signed = |(credentials, ticket): (Arc<Credentials>, Ticket)| {
            (Ok(sign(&credentials, ticket.counter)), ticket)
        };
        Pending::new(self, taken.map(signed), |_, _| ())
    }
}
