//! What the closure of a read or a transaction works on.

use crate::format::entry::{KeyChange, overlay};
use crate::limits::{self, MAX_LIVE, MAX_TRANSACTION};
use crate::store::{Store, StorePage};
use crate::wiped::Wiped;
use crate::{Error, KeyRange};
use std::collections::BTreeMap;
use std::ops::{Bound, Deref};

/// The volume at one point: after every earlier call, and before every later one.
pub struct View<'a> {
    pub(crate) store: &'a Store,
    changes: Changes,
}

/// Reads and writes that take effect together or not at all. It sees its own writes.
pub struct Transaction<'a>(View<'a>);

/// The writes of one transaction, the last for each key.
#[derive(Default)]
pub(crate) struct Changes {
    writes: BTreeMap<Vec<u8>, Option<Wiped>>,
    /// One was over a limit.
    pub has_refusal: bool,
    /// They delete data, though the values may keep their lengths.
    pub erases: bool,
}

/// What a transaction returned, and the counter of the state that it left.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Committed<T> {
    /// What the closure returned.
    pub value: T,
    /// The transaction's own, if it wrote anything.
    pub counter: u64,
}

impl Changes {
    fn starting_at<'a>(
        &'a self,
        key: &[u8],
    ) -> impl Iterator<Item = KeyChange<'a>> + Clone + use<'a> {
        let range = self.writes.range::<[u8], _>((Bound::Included(key), Bound::Unbounded));
        range.map(|(key, value)| KeyChange { key, value: value.as_ref().map(|value| &value[..]) })
    }

    pub fn entries(&self) -> impl Iterator<Item = KeyChange<'_>> + Clone {
        self.starting_at(&[])
    }

    /// Each value is freed as soon as the store has it, so that the next can use its memory.
    pub fn apply_to(self, store: &mut Store) {
        for (key, value) in self.writes {
            store.apply(KeyChange { key: &key, value: value.as_ref().map(|it| &it[..]) });
        }
    }

    /// The write to `key`, if there is one.
    pub fn get<'a>(&'a self, key: &'a [u8]) -> Option<KeyChange<'a>> {
        self.writes.get(key).map(|value| KeyChange { key, value: value.as_ref().map(|it| &it[..]) })
    }

    pub fn set(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), Error> {
        limits::check_entry(key, value).inspect_err(|_| self.has_refusal = true)?;
        self.writes.insert(key.to_vec(), value.map(|value| Wiped(value.to_vec())));
        Ok(())
    }
}

impl<'a> View<'a> {
    pub(crate) fn new(store: &'a Store) -> Self {
        Self { store, changes: Changes::default() }
    }

    /// The value of `key`, if it has one.
    pub fn get(&self, key: impl AsRef<[u8]>) -> Option<&[u8]> {
        match self.changes.writes.get(key.as_ref()) {
            Some(changed) => changed.as_ref().map(|value| &value[..]),
            None => self.store.peek(key.as_ref()).flatten(),
        }
    }

    /// The keys that start with `prefix`, with their values, in byte order.
    pub fn scan<'v, P: AsRef<[u8]> + ?Sized>(
        &'v self,
        prefix: &P,
    ) -> impl Iterator<Item = (&'v [u8], &'v [u8])> {
        self.range(KeyRange::prefix(prefix))
    }

    /// The keys in `range`, with their values, in byte order.
    pub fn range(&self, range: KeyRange) -> impl Iterator<Item = (&[u8], &[u8])> {
        let stored = self.store.pages_from(range.start()).flat_map(StorePage::entries);
        let changes = range.clone().select(self.changes.starting_at(range.start()));
        overlay(range.select(stored), changes).filter_map(|entry| Some((entry.key, entry.value?)))
    }
}

impl<'a> Transaction<'a> {
    pub(crate) fn new(store: &'a Store) -> Self {
        Self(View::new(store))
    }

    /// Sets `key` to `value`.
    ///
    /// # Errors
    /// [`Error::TooLarge`] if either is over its [limit](crate::limits).
    pub fn put(&mut self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Result<(), Error> {
        self.set(key.as_ref(), Some(value.as_ref()))
    }

    /// For the SQLite adapter, which has many pages to give. `value` is erased, and is not copied.
    #[doc(hidden)]
    pub fn put_owned(&mut self, key: &[u8], value: Vec<u8>) -> Result<(), Error> {
        let value = Wiped(value);
        limits::check_entry(key, Some(&value))?;
        self.0.changes.writes.insert(key.to_vec(), Some(value));
        Ok(())
    }

    /// For the SQLite adapter, which deletes a row by putting zeros in its page.
    #[doc(hidden)]
    pub fn mark_as_deletion(&mut self) {
        self.0.changes.erases = true;
    }

    /// Deleting an absent key is a write all the same.
    ///
    /// # Errors
    /// [`Error::TooLarge`] if the key is over its [limit](crate::limits).
    pub fn delete(&mut self, key: impl AsRef<[u8]>) -> Result<(), Error> {
        self.set(key.as_ref(), None)
    }

    pub(crate) fn set(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), Error> {
        self.0.changes.set(key, value)
    }

    pub(crate) fn has_refusal(&self) -> bool {
        self.0.changes.has_refusal
    }

    /// Takes writes that were gathered elsewhere, in place of its own.
    pub(crate) fn adopt(&mut self, changes: Changes) {
        self.0.changes = changes;
    }

    /// Its writes, if the volume can take them.
    pub(crate) fn finish(self) -> Result<Changes, Error> {
        let View { store, changes } = self.0;
        check_fit(changes.entries(), store)?;
        Ok(changes)
    }
}

/// Whether `store` can take these changes, each to a different key, as one write.
pub(crate) fn check_fit<'a>(
    changes: impl Iterator<Item = KeyChange<'a>> + Clone,
    store: &Store,
) -> Result<(), Error> {
    let written = changes.clone().map(|entry| entry.encoded_len()).sum();
    limits::check("transaction", written, MAX_TRANSACTION)?;
    if store.live_bytes() + written > MAX_LIVE {
        let replaced = |key| KeyChange { key, value: store.peek(key).flatten() }.live_len();
        let freed: usize = changes.clone().map(|entry| replaced(entry.key)).sum();
        let live = changes.fold(store.live_bytes() - freed, |live, entry| live + entry.live_len());
        limits::check("volume", live, MAX_LIVE)?;
    }
    Ok(())
}

impl<'a> Deref for Transaction<'a> {
    type Target = View<'a>;

    fn deref(&self) -> &View<'a> {
        &self.0
    }
}
