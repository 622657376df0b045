//! The writes of one transaction, until the volume takes them.

use crate::Error;
use crate::format::entry::KeyChange;
use crate::lent::LentEntries;
use crate::limits;
use crate::store::Store;
use crate::wiped::Wiped;
use std::collections::{BTreeMap, btree_map};
use std::ops::Bound;

/// The last write to each key.
#[derive(Default)]
pub(crate) struct Changes {
    writes: BTreeMap<Vec<u8>, Option<Wiped>>,
    /// One was over a limit.
    pub has_refusal: bool,
    /// They delete data, though the values may keep their lengths.
    pub erases: bool,
}

/// In the order of their keys.
#[derive(Clone)]
pub(crate) struct ChangesFrom<'a>(btree_map::Range<'a, Vec<u8>, Option<Wiped>>);

impl<'a> Iterator for ChangesFrom<'a> {
    type Item = KeyChange<'a>;

    fn next(&mut self) -> Option<KeyChange<'a>> {
        let (key, value) = self.0.next()?;
        Some(KeyChange { key, value: value.as_ref().map(|value| &value[..]) })
    }
}

impl Changes {
    pub fn starting_at(&self, key: &[u8]) -> ChangesFrom<'_> {
        ChangesFrom(self.writes.range::<[u8], _>((Bound::Included(key), Bound::Unbounded)))
    }

    pub fn entries(&self) -> ChangesFrom<'_> {
        self.starting_at(&[])
    }

    /// Each value is freed as soon as the store has it, so that the next can use its memory.
    pub fn apply_to(self, store: &mut Store) {
        for (key, value) in self.writes {
            store.apply(KeyChange { key: &key, value: value.as_ref().map(|it| &it[..]) });
        }
    }

    /// None if `key` was not written, and `Some(None)` if it was deleted.
    pub fn get(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        self.writes.get(key).map(|value| value.as_ref().map(|it| &it[..]))
    }

    pub fn set(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), Error> {
        limits::check_entry(key, value).inspect_err(|_| self.has_refusal = true)?;
        self.writes.insert(key.to_vec(), value.map(|value| Wiped(value.to_vec())));
        Ok(())
    }

    /// The volume cannot tell that they shrink it, if the old values are on the disk. `read` has those that the
    /// transaction has read from there.
    pub fn mark_if_shrinking(&mut self, store: &Store, read: &LentEntries) {
        let stored_len =
            |key, value: Option<_>| value.map_or(0, |_| KeyChange { key, value }.encoded_len());
        let old = |key| store.peek(key).unwrap_or_else(|| read.value_of(key));
        let removed: usize = self.entries().map(|it| stored_len(it.key, old(it.key))).sum();
        let added: usize = self.entries().map(|it| stored_len(it.key, it.value)).sum();
        self.erases |= added < removed;
    }

    pub fn put_owned(&mut self, key: &[u8], value: Wiped) -> Result<(), Error> {
        limits::check_entry(key, Some(&value))?;
        self.writes.insert(key.to_vec(), Some(value));
        Ok(())
    }
}

/// Whether a volume that never spills can take these changes, each to a different key.
pub(crate) fn check_fits_memory<'a>(
    changes: impl Iterator<Item = KeyChange<'a>> + Clone,
    store: &Store,
) -> Result<(), Error> {
    let replaced = |key| KeyChange { key, value: store.peek(key).flatten() }.live_len();
    let freed: usize = changes.clone().map(|entry| replaced(entry.key)).sum();
    let live = changes.fold(store.live_bytes() - freed, |live, entry| live + entry.live_len());
    limits::check("volume", live, limits::MAX_LIVE)
}
