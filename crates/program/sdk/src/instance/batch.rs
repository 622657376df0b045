//! The writes that are to become one record.

use super::layers::PaceTime;
use crate::format::file::Block;
use crate::store::StorePage;
use tallyguard_protocol::ids::Digest;
use tallyguard_protocol::record::WINDOW;

/// A batch takes no more writes once it has this many bytes, or this many writes.
const BATCH_BYTES: usize = 1 << 20;
pub(super) const BATCH_WRITES: u64 = WINDOW / 4;
/// The budget's margin has room for a batch of this size to end a checkpoint.
pub(super) const SMALL_BATCH_BYTES: usize = 2 * BATCH_BYTES;

/// Writes that are in memory and not yet sealed.
pub(super) struct Batch {
    pub first: u64,
    pub last: u64,
    pub block: Block,
    /// The state before `first`, if a checkpoint and a new log are to start there.
    pub snapshot: Option<Vec<StorePage>>,
    /// The digest of that state, if it has writes that are in no log.
    pub unlogged: Option<Digest>,
    /// The files may reach this size with it, however far deletions have lowered the limit since.
    pub limit: usize,
    /// The most that the table has once it shows this batch.
    pub table_bytes: usize,
    pub queued: PaceTime,
    pub only_deletes: bool,
    /// Each of its writes frees as much as it logs.
    pub only_frees: bool,
}

impl Batch {
    /// For writes that a checkpoint holds. Its record has no entries, and may take any room.
    pub fn empty(first: u64, last: u64) -> Self {
        Self {
            first,
            last,
            block: Block::for_record(0),
            snapshot: None,
            unlogged: None,
            limit: usize::MAX,
            table_bytes: 0,
            queued: PaceTime::default(),
            only_deletes: true,
            only_frees: true,
        }
    }

    pub fn is_open(&self) -> bool {
        let small = self.block.plaintext().len() < BATCH_BYTES;
        small && self.last - self.first + 1 < BATCH_WRITES && self.unlogged.is_none()
    }
}
