//! One state of a volume, which its holder can go on reading after the call that took it.

use crate::driver::{Driver, RevocableStore};
use crate::segment::{SharedValue, SortedPage};
use crate::store::Store;
use crate::{Error, View};
use std::sync::Arc;

/// For the SQLite adapter. What it shows may be stale or unacked, until a later call has been confirmed.
///
/// It keeps the pages and the segments of its state from being freed, but only until the instance ends.
#[doc(hidden)]
#[derive(Clone)]
pub struct VolumeSnapshot {
    driver: Arc<Driver>,
    store: Arc<RevocableStore>,
}

impl VolumeSnapshot {
    pub(crate) fn take(driver: &Arc<Driver>) -> Result<Self, Error> {
        Ok(Self { store: driver.revocable_snapshot()?, driver: driver.clone() })
    }

    fn store(&self) -> Result<Arc<Store>, Error> {
        crate::check_process()?;
        match self.store.get() {
            Some(store) => Ok(store),
            None => Err(self.driver.lock()?.instance.ended().cloned().unwrap_or(Error::Closed)),
        }
    }

    /// # Errors
    /// Those of [`View::try_get`], or the error that has ended the instance.
    pub fn get(&self, key: &[u8]) -> Result<Option<SharedValue>, Error> {
        let store = self.store()?;
        let found = store.find(self.driver.reader_of(store.runs()), key)?;
        Ok(found.and_then(SortedPage::into_first_value))
    }

    /// The same for each of `keys`, in their order. See [`View::get_many`].
    ///
    /// # Errors
    /// Those of [`Self::get`].
    pub fn get_many(&self, keys: &[&[u8]]) -> Result<Vec<Option<SharedValue>>, Error> {
        let (store, mut values) = (self.store()?, vec![None; keys.len()]);
        store.find_many(self.driver.reader_of(store.runs()), keys, &mut |at, page| {
            values[at] = page.and_then(SortedPage::into_first_value);
        })?;
        Ok(values)
    }

    /// What the volume holds at most, with the values that merges have yet to drop. None if it is all in memory.
    ///
    /// # Errors
    /// The one that has ended the instance.
    pub fn size_if_large(&self) -> Result<Option<usize>, Error> {
        self.store().map(|store| store.runs().is_layered().then(|| store.most_bytes()))
    }

    /// # Errors
    /// Those of [`Self::get`].
    pub fn read<T>(&self, body: impl FnOnce(&View<'_>) -> T) -> Result<T, Error> {
        let store = self.store()?;
        View::new(&store, self.driver.reader_of(store.runs())).show_to(body)
    }
}
