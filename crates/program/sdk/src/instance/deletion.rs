//! Which writes are deletions. Only they may take the last of a disk, or go before a checkpoint.

use crate::format::entry::KeyChange;
use crate::store::Store;

/// Enough for the pages that deleting a few rows rewrites.
const SHORT_BYTES: usize = 128 << 10;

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

    pub fn frees(&self, bytes: usize) -> bool {
        bytes <= self.freed_bytes
    }

    /// Whether logging it in `bytes` leaves the next checkpoint about as much room as before.
    pub fn is_worth(&self, bytes: usize) -> bool {
        bytes <= self.freed_bytes.max(SHORT_BYTES)
    }
}
