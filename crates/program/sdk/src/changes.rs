//! The writes of one transaction, until the volume takes them.

use crate::Error;
use crate::format::entry::KeyChange;
use crate::lent::LentEntries;
use crate::limits;
use crate::store::Store;
use crate::wiped::Wiped;
use std::borrow::Borrow;
use std::cmp::Ordering;
use std::collections::{BTreeSet, btree_set};
use std::ops::Bound;

/// In a packed change's first two bytes, beside the length of its key.
const DELETES: u16 = 1 << 15;

/// The last write to each key.
#[derive(Default)]
pub(crate) struct Changes {
    writes: BTreeSet<HeldChange>,
    /// One was over a limit.
    pub has_refusal: bool,
    /// They delete data, though the values may keep their lengths.
    pub erases: bool,
}

/// It compares by its key. A transaction may have millions, so each takes one block and a short slot. No value lies
/// in the slot, since the tree would leave copies of it unwiped.
enum HeldChange {
    /// The key's length, the key and the value.
    Packed(Box<[u8]>),
    /// A value that was handed over, and is not copied.
    Owned(Box<(Vec<u8>, Wiped)>),
}

impl HeldChange {
    fn pack(KeyChange { key, value }: KeyChange) -> Self {
        let start = key.len() as u16 | if value.is_none() { DELETES } else { 0 };
        Self::Packed([&start.to_le_bytes(), key, value.unwrap_or_default()].concat().into())
    }

    fn get(&self) -> KeyChange<'_> {
        match self {
            Self::Packed(bytes) => {
                let start = u16::from_le_bytes([bytes[0], bytes[1]]);
                let (key, value) = bytes[2..].split_at((start & !DELETES).into());
                KeyChange { key, value: (start & DELETES == 0).then_some(value) }
            }
            Self::Owned(pair) => KeyChange { key: &pair.0, value: Some(&pair.1) },
        }
    }
}

impl Drop for HeldChange {
    fn drop(&mut self) {
        if let Self::Packed(bytes) = self {
            drop(Wiped(std::mem::take(bytes).into()));
        }
    }
}

impl Borrow<[u8]> for HeldChange {
    fn borrow(&self) -> &[u8] {
        self.get().key
    }
}

impl Ord for HeldChange {
    fn cmp(&self, other: &Self) -> Ordering {
        self.get().key.cmp(other.get().key)
    }
}

impl PartialOrd for HeldChange {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for HeldChange {
    fn eq(&self, other: &Self) -> bool {
        self.get().key == other.get().key
    }
}

impl Eq for HeldChange {}

/// In the order of their keys.
#[derive(Clone)]
pub(crate) struct ChangesFrom<'a>(btree_set::Range<'a, HeldChange>);

impl<'a> Iterator for ChangesFrom<'a> {
    type Item = KeyChange<'a>;

    fn next(&mut self) -> Option<KeyChange<'a>> {
        self.0.next().map(HeldChange::get)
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
        self.writes.into_iter().for_each(|change| store.apply(change.get()));
    }

    /// None if `key` was not written, and `Some(None)` if it was deleted.
    pub fn get(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        self.writes.get(key).map(|change| change.get().value)
    }

    pub fn set(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), Error> {
        limits::check_entry(key, value).inspect_err(|_| self.has_refusal = true)?;
        self.writes.replace(HeldChange::pack(KeyChange { key, value }));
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
        self.writes.replace(HeldChange::Owned(Box::new((key.to_vec(), value))));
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
