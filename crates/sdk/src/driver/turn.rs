//! The turn to write, which an unlocked transaction holds while its body runs.

use super::{Driver, DriverState};
use crate::Error;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// It is taken before the volume's lock and given up after, since waking the next writer is slow.
#[derive(Default)]
pub(crate) struct WriteTurn {
    lock: Mutex<()>,
    /// The thread that has it, or 0. A writer that reads 0 under the volume's lock is done before
    /// any body reads, since that takes the same lock.
    holder: AtomicUsize,
}

pub(crate) struct HeldTurn<'a> {
    holder: &'a AtomicUsize,
    _guard: MutexGuard<'a, ()>,
}

fn this_thread() -> usize {
    thread_local!(static MARK: u8 = const { 0 });
    MARK.with(|mark| std::ptr::from_ref(mark).addr())
}

impl WriteTurn {
    /// Fails inside the body of the transaction that has the turn.
    pub fn check_outside(&self) -> Result<(), Error> {
        if self.holder.load(Ordering::SeqCst) == this_thread() {
            let why = "a transaction's body can write only through its transaction";
            return Err(Error::BadRequest(why.into()));
        }
        Ok(())
    }

    pub fn take(&self) -> Result<HeldTurn<'_>, Error> {
        self.check_outside()?;
        let _guard = self.lock.lock().unwrap_or_else(PoisonError::into_inner);
        self.holder.store(this_thread(), Ordering::SeqCst);
        Ok(HeldTurn { holder: &self.holder, _guard })
    }
}

impl Drop for HeldTurn<'_> {
    fn drop(&mut self) {
        self.holder.store(0, Ordering::SeqCst);
    }
}

impl Driver {
    /// Like [`Self::step`], but first waits for any unlocked transaction.
    pub(crate) fn step_as_writer<T>(
        self: &Arc<Self>,
        input: impl FnOnce(&mut DriverState) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let state = self.lock();
        if self.turn.holder.load(Ordering::SeqCst) == 0 {
            return self.step_locked(state, input);
        }
        drop(state);
        let _turn = self.turn.take()?;
        self.step(input)
    }
}
