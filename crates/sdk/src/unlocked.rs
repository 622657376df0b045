//! Transactions whose bodies run outside the volume's lock, as another language's must.
//!
//! Such a body may wait for its interpreter's lock, or call the volume from a finaliser. So it only
//! takes the *turn* to write. Other writers wait for it, while acks, reads and timeouts go on.

use crate::driver::{Driver, DriverState};
use crate::instance::Ticket;
use crate::store::StorePage;
use crate::transaction::Changes;
use crate::{Error, Transaction, View, limits};
use std::sync::{Arc, MutexGuard, PoisonError};
use std::thread;

/// What the body of [`Volume::transact_unlocked`](crate::Volume::transact_unlocked) works on.
/// It sees its own writes.
pub struct UnlockedTransaction<'a> {
    driver: &'a Arc<Driver>,
    changes: Changes,
    /// These hold the values that were given out.
    read: Vec<StorePage>,
    /// None once the turn has been given back.
    turn: Option<MutexGuard<'a, ()>>,
}

impl<'a> UnlockedTransaction<'a> {
    pub(crate) fn begin(driver: &'a Arc<Driver>) -> Result<Self, Error> {
        let turn = driver.take_turn()?;
        let mut state = driver.lock();
        state.instance.check_takes_writes()?;
        state.turn_holder = Some(thread::current().id());
        Ok(Self { driver, changes: Changes::default(), read: Vec::new(), turn: Some(turn) })
    }

    /// The value of `key`, if it has one. Its bytes stay where they are until the body returns.
    ///
    /// # Errors
    /// [`Error::TooLarge`] if the key is over its [limit](crate::limits), or the error that has ended
    /// the instance.
    pub fn get(&mut self, key: impl AsRef<[u8]>) -> Result<Option<&[u8]>, Error> {
        let key = key.as_ref();
        limits::check_entry(key, None)?;
        let page = match self.changes.get(key) {
            Some(change) => Some(StorePage::of(change)),
            None => {
                let share = |view: &View<'_>| view.store.pages_from(key).first().cloned();
                self.driver.lock().instance.read_unconfirmed(share)?
            }
        };
        Ok(page.and_then(|page| self.read.push_mut(page).get(key)))
    }

    /// See [`Transaction::put`].
    ///
    /// # Errors
    /// Those of [`Transaction::put`].
    pub fn put(&mut self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Result<(), Error> {
        self.changes.set(key.as_ref(), Some(value.as_ref()))
    }

    /// See [`Transaction::delete`].
    ///
    /// # Errors
    /// Those of [`Transaction::delete`].
    pub fn delete(&mut self, key: impl AsRef<[u8]>) -> Result<(), Error> {
        self.changes.set(key.as_ref(), None)
    }

    /// Takes back every write so far.
    pub fn drop_writes(&mut self) {
        self.changes = Changes::default();
    }

    /// Ends as [`crate::instance::Instance::transact`] does for a body that returned `result`.
    pub(crate) fn finish<T, E: From<Error>>(
        mut self,
        result: Result<T, E>,
    ) -> Result<(Result<T, E>, Ticket), Error> {
        // A write would have to copy a page that is still shared.
        self.read.clear();
        let (changes, turn) = (std::mem::take(&mut self.changes), self.turn.take());
        self.driver.step(|state| {
            state.turn_holder = None;
            drop(turn);
            state.instance.transact(|tx: &mut Transaction<'_>| {
                tx.adopt(changes);
                result
            })
        })
    }
}

/// The body has panicked.
impl Drop for UnlockedTransaction<'_> {
    fn drop(&mut self) {
        if self.turn.is_some() {
            self.driver.lock().turn_holder = None;
        }
    }
}

impl Driver {
    fn take_turn(&self) -> Result<MutexGuard<'_, ()>, Error> {
        if let Ok(turn) = self.turn.try_lock() {
            return Ok(turn);
        }
        if self.lock().turn_holder == Some(thread::current().id()) {
            let why = "a transaction's body can write only through its transaction";
            return Err(Error::BadRequest(why.into()));
        }
        Ok(self.turn.lock().unwrap_or_else(PoisonError::into_inner))
    }

    /// Like [`Self::step`], but first waits for any unlocked transaction.
    pub(crate) fn step_as_writer<T>(
        self: &Arc<Self>,
        input: impl FnOnce(&mut DriverState) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let state = self.lock();
        if state.turn_holder.is_none() {
            return self.step_locked(state, input);
        }
        drop(state);
        let turn = self.take_turn()?;
        self.step(|state| {
            drop(turn);
            input(state)
        })
    }
}
