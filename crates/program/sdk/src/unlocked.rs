//! Transactions whose bodies run outside the volume's lock, as another language's must.
//!
//! Such a body may wait for its interpreter's lock, or call the volume from a finaliser. So it only
//! takes the *turn* to write. Other writers wait for it, while acks, reads and timeouts go on.

use crate::driver::{Driver, HeldTurn};
use crate::instance::Ticket;
use crate::store::StorePage;
use crate::transaction::Changes;
use crate::{Error, Transaction, View, limits};
use std::collections::HashMap;
use std::hash::BuildHasher;
use std::sync::Arc;

/// What the body of [`Volume::transact_unlocked`](crate::Volume::transact_unlocked) works on.
/// It sees its own writes.
pub struct UnlockedTransaction<'a> {
    driver: &'a Arc<Driver>,
    changes: Changes,
    has_dropped_refusal: bool,
    /// These hold the values that were given out.
    read: Vec<StorePage>,
    /// The last copy given out of each of the body's own writes. By a hash, since keys must be wiped.
    copies: HashMap<u64, StorePage>,
    _turn: HeldTurn<'a>,
}

impl<'a> UnlockedTransaction<'a> {
    pub(crate) fn begin(driver: &'a Arc<Driver>) -> Result<Self, Error> {
        let _turn = driver.take_turn()?;
        let (changes, read, copies) = Default::default();
        Ok(Self { driver, changes, has_dropped_refusal: false, read, copies, _turn })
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
            Some(change) => {
                let hash = self.copies.hasher().hash_one(key);
                if self.copies.get(&hash).is_none_or(|copy| copy.get(key) != change.value) {
                    self.copies.insert(hash, StorePage::of(change));
                }
                self.copies.get(&hash).cloned()
            }
            None => {
                let share = |view: &View<'_>| view.store.pages_from(key).next().cloned();
                self.driver.lock()?.instance.read_unconfirmed(share)?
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
        self.has_dropped_refusal |= std::mem::take(&mut self.changes).has_refusal;
    }

    /// Whether the body took back its writes after one was refused, which is how a body in C fails.
    pub(crate) fn has_dropped_refusal(&self) -> bool {
        self.has_dropped_refusal
    }

    pub(crate) fn has_refusal(&self) -> bool {
        self.changes.has_refusal
    }

    /// Ends as [`crate::instance::Instance::transact`] does for a body that returned `result`.
    pub(crate) fn finish<T, E: From<Error>>(
        mut self,
        result: Result<T, E>,
    ) -> Result<(Result<T, E>, Ticket), Error> {
        // A write would have to copy a page that is still shared.
        self.read.clear();
        let changes = std::mem::take(&mut self.changes);
        self.driver.step(|state| {
            state.instance.transact(|tx: &mut Transaction<'_>| {
                tx.adopt(changes);
                result
            })
        })
    }
}
