//! Transactions whose bodies run outside the volume's lock, as another language's must.
//!
//! Such a body may wait for its interpreter's lock, or call the volume from a finaliser. So it only
//! takes the *turn* to write. Other writers wait for it, while acks, reads and timeouts go on.

use crate::changes::Changes;
use crate::driver::{Driver, HeldTurn, TakenCall};
use crate::format::entry::KeyChange;
use crate::lent::LentEntries;
use crate::segment::SortedPage;
use crate::store::Store;
use crate::{Error, KeyCursor, KeyRange, ScanPage, limits};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

/// What the body of [`Volume::transact_unlocked`](crate::Volume::transact_unlocked) works on.
/// It sees its own writes. Once a read has failed, so does the transaction, whatever the body returns.
pub struct UnlockedTransaction<'a> {
    driver: &'a Arc<Driver>,
    /// From the first read on. The turn keeps it the newest.
    store: Option<Store>,
    changes: Changes,
    has_dropped_refusal: bool,
    /// The values that were given out from the disk, and from the body's own writes.
    read: Option<Box<LentEntries>>,
    own: Option<Box<LentEntries>>,
    failure: OnceLock<Error>,
    patience: Duration,
    _turn: HeldTurn<'a>,
}

fn snapshot<'s>(held: &'s mut Option<Store>, driver: &Driver) -> Result<&'s Store, Error> {
    match held {
        Some(store) => Ok(store),
        None => Ok(held.insert(driver.lock()?.instance.store()?.clone())),
    }
}

impl<'a> UnlockedTransaction<'a> {
    pub(crate) fn begin(driver: &'a Arc<Driver>) -> Result<Self, Error> {
        let (since, _turn) = (Instant::now(), driver.take_turn()?);
        let patience = driver.patience_after(since);
        let (store, changes, read, own, failure) = Default::default();
        Ok(Self {
            driver,
            store,
            changes,
            has_dropped_refusal: false,
            read,
            own,
            failure,
            patience,
            _turn,
        })
    }

    /// The value of `key`, if it has one. Its bytes stay where they are until the body returns.
    ///
    /// # Errors
    /// [`Error::TooLarge`] if the key is over its [limit](crate::limits), the error that has ended
    /// the instance, and those of [`View::try_get`](crate::View::try_get).
    pub fn get(&mut self, key: impl AsRef<[u8]>) -> Result<Option<&[u8]>, Error> {
        let key = key.as_ref();
        limits::check_entry(key, None)?;
        let noted = |failure| self.failure.get_or_init(|| failure).clone();
        let block;
        let (value, lent) = match self.changes.get(key) {
            Some(written) => (written, &mut self.own),
            None => {
                let store = snapshot(&mut self.store, self.driver)?;
                if let Some(value) = store.peek(key) {
                    return Ok(value);
                }
                let found =
                    store.runs().find(self.driver.reader_within(store.runs(), self.patience), key);
                block = found.map_err(Error::from).map_err(noted)?;
                (block.as_ref().and_then(SortedPage::first).and_then(|it| it.value), &mut self.read)
            }
        };
        if value.is_none() {
            return Ok(None);
        }
        let lent = lent.get_or_insert_default();
        if let kept = lent.value_of(key)
            && kept == value
        {
            return Ok(kept);
        }
        let mut kept = lent.keep(KeyChange { key, value }.encoded()).map_err(noted)?;
        Ok(kept.next().and_then(|entry| entry.value))
    }

    /// Whether [`Self::get`] would wait for the disk. It is for a runtime that can let others run meanwhile.
    #[doc(hidden)]
    pub fn would_wait_for(&mut self, key: &[u8]) -> bool {
        let misses = |store: &Store| {
            let prompt = self.driver.reader_of(store.runs()).without_waiting();
            store.runs().is_layered() && store.find(prompt, key).is_err()
        };
        self.changes.get(key).is_none() && snapshot(&mut self.store, self.driver).is_ok_and(misses)
    }

    /// See [`View::scan_page`](crate::View::scan_page).
    ///
    /// # Errors
    /// Its own, and the error that has ended the instance.
    pub fn scan_page(&mut self, range: KeyRange, limit: usize) -> Result<ScanPage, Error> {
        let store = snapshot(&mut self.store, self.driver)?;
        let reader = self.driver.reader_within(store.runs(), self.patience);
        let cursor = KeyCursor::new((store, &self.changes), range.clone(), reader, &self.failure);
        ScanPage::copy_first(cursor, range, limit)
    }

    /// See [`Transaction::put`](crate::Transaction::put).
    ///
    /// # Errors
    /// Those of [`Transaction::put`](crate::Transaction::put).
    pub fn put(&mut self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Result<(), Error> {
        self.changes.set(key.as_ref(), Some(value.as_ref()))
    }

    /// See [`Transaction::delete`](crate::Transaction::delete).
    ///
    /// # Errors
    /// Those of [`Transaction::delete`](crate::Transaction::delete).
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
    pub(crate) fn finish<T, E: From<Error>>(mut self, result: Result<T, E>) -> TakenCall<T, E> {
        if let Some((store, read)) = self.store.as_ref().zip(self.read.as_ref()) {
            self.changes.mark_if_shrinking(store, read);
        }
        // A write would have to copy each page that is still shared.
        drop(self.store);
        let result = self.failure.into_inner().map_or(result, |failure| Err(failure.into()));
        self.driver.step(|state| state.instance.commit(result.map(|value| (value, self.changes))))
    }
}
