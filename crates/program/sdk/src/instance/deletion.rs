//! Which writes are deletions. Only they may take the last of a disk, or go before a checkpoint.

use crate::format::entry::KeyChange;
use crate::segment::TableSize;
use crate::store::Store;

/// Enough for the pages that deleting a few rows rewrites.
const SHORT_BYTES: usize = 128 << 10;

/// The table once it shows `entries`. Beside a frozen table, it takes them to replace nothing.
pub(super) fn table_after<'a>(
    entries: impl Iterator<Item = KeyChange<'a>> + Clone,
    store: &Store,
) -> TableSize {
    let stays = |entry: &KeyChange| entry.value.is_some() || store.runs().is_layered();
    let held = |key| Some(KeyChange { key, value: Some(store.peek(key)??) });
    let replaced =
        entries.clone().filter(|_| store.frozen_tables() == 0).filter_map(|it| held(it.key));
    (store.table_size() + TableSize::of(entries.filter(stays))).without(TableSize::of(replaced))
}

pub(super) struct DeletingWrite {
    freed_bytes: usize,
}

impl DeletingWrite {
    /// A write is one if it shrinks the state or adds nothing, or if its maker says that it `erases`.
    pub fn of<'a>(
        entries: impl Iterator<Item = KeyChange<'a>>,
        erases: bool,
        store: &Store,
    ) -> Option<Self> {
        let stored_len = |entry: KeyChange| entry.value.map_or(0, |_| entry.encoded_len());
        let (mut removed, mut added) = (0, 0);
        for entry in entries {
            removed +=
                stored_len(KeyChange { key: entry.key, value: store.peek(entry.key).flatten() });
            added += stored_len(entry);
        }
        (erases || added == 0 || added < removed)
            .then(|| Self { freed_bytes: removed.saturating_sub(added) })
    }

    pub fn freed_bytes(&self) -> usize {
        self.freed_bytes
    }

    /// Whether logging it in `bytes` leaves the next checkpoint about as much room as before.
    pub fn is_worth(&self, bytes: usize) -> bool {
        bytes <= self.freed_bytes.max(SHORT_BYTES)
    }
}
