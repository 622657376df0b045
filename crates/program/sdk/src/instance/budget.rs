//! How much disk a volume may use: when a checkpoint is due, and when writes must wait for one.
//!
//! The files peak just before a checkpoint ends: all that it replaces, and itself. Keeping the
//! first under twice the live data keeps the directory under three times.

use crate::disk::KEPT_FOR_DELETIONS;
use crate::store::Store;
use tallyguard_copies::LEAST_LOG;

/// A checkpoint costs a few syncs, so a busy volume waits for one record for each this many
/// bytes of [`crate::Options::checkpoint_after`], unless its log is already far past that.
const BYTES_A_RECORD: usize = 128;
const FAR_PAST: usize = 256;
/// Each launch that writes adds a log. Past this many files, a checkpoint sweeps them up.
const LOOSE_FILES: usize = 8;
/// Only launches that keep dying before their checkpoints end can leave this many.
const MAX_FILES: usize = 2 * LOOSE_FILES;
/// What a small volume may take beside two copies of its data.
const SMALL_ALLOWANCE: usize = 20 << 20;
/// The least that can be written during a checkpoint before writes wait for it.
const HEADROOM: usize = SMALL_ALLOWANCE - LEAST_LOG - MARGIN;
const PACED_SHARE: f64 = 0.875;
/// Kept free for the zeros ahead of two logs, the batch that ends a checkpoint, and deletions.
const MARGIN: usize = (4 << 20) + KEPT_FOR_DELETIONS as usize;

pub(super) fn has_loose_files(files: usize) -> bool {
    files > LOOSE_FILES
}

pub(super) fn has_too_many_files(files: usize) -> bool {
    files >= MAX_FILES
}

pub(super) struct DiskBudget {
    checkpoint_after: usize,
    /// The most that the files may take on this disk, by the rule for room.
    pub ceiling: usize,
    /// The last whole checkpoint, and every log since.
    pub stored_bytes: usize,
    /// How much of that earlier launches left.
    pub inherited_bytes: usize,
    /// The boot has kept files that it did not read, and which may have taken all the room.
    pub has_uncounted_files: bool,
    /// These two count writes as they are queued.
    pub bytes_since_snapshot: usize,
    pub records_since_snapshot: usize,
    /// What was logged while the last checkpoint was written.
    pub logged_beside_checkpoint: usize,
}

impl DiskBudget {
    pub fn new(checkpoint_after: usize, stored_bytes: usize, log_bytes: usize) -> Self {
        Self {
            checkpoint_after,
            ceiling: usize::MAX,
            stored_bytes,
            inherited_bytes: stored_bytes,
            has_uncounted_files: false,
            bytes_since_snapshot: log_bytes,
            records_since_snapshot: 0,
            logged_beside_checkpoint: 0,
        }
    }

    pub fn checkpoint_is_due(&self, store: &Store, files: usize, backlog_bytes: usize) -> bool {
        let (bytes, threshold) = (self.bytes_since_snapshot, self.checkpoint_after);
        let outgrown = bytes > store.live_bytes().max(threshold);
        let worth_it = self.records_since_snapshot >= threshold / BYTES_A_RECORD
            || bytes / FAR_PAST > threshold;
        outgrown && worth_it || self.is_nearly_full(store, backlog_bytes) || has_loose_files(files)
    }

    pub fn is_nearly_full(&self, store: &Store, backlog_bytes: usize) -> bool {
        self.stored_bytes + backlog_bytes + self.headroom(store) > self.limit(store)
    }

    /// Whether `bytes` more may be logged while `share_left` of a checkpoint is still to be written.
    /// Most of the headroom is given out as the checkpoint goes on. Writes that outrun it then each
    /// wait a little, where otherwise some would wait for all the rest of it.
    pub fn has_room(&self, store: &Store, files: usize, bytes: usize, share_left: f64) -> bool {
        // A predecessor may have spent some of it on a checkpoint that never ended.
        let left = self.limit(store).saturating_sub(self.inherited_bytes);
        let held_back = (self.headroom(store).min(left) as f64 * PACED_SHARE * share_left) as usize;
        self.stored_bytes + bytes + held_back <= self.limit(store)
            && !has_too_many_files(files)
            && !self.has_uncounted_files
    }

    /// What may be logged before the files that a whole checkpoint replaces have gone.
    pub fn room_left(&self, store: &Store) -> usize {
        if self.has_uncounted_files {
            0
        } else {
            self.limit(store).saturating_sub(self.stored_bytes)
        }
    }

    pub fn limit(&self, store: &Store) -> usize {
        let live = store.encoded_bytes();
        let least_log = self.checkpoint_after.saturating_mul(FAR_PAST).max(LEAST_LOG);
        let logs = live.saturating_sub(MARGIN).max(least_log.saturating_add(HEADROOM));
        // What it leaves under the ceiling lets the data grow while a checkpoint is written.
        live.saturating_add(logs.min(self.ceiling.saturating_sub(live) / 4 * 3))
    }

    /// Writes that keep up with a checkpoint get more room beside the next, which so starts earlier.
    /// With half of the logs' room, each starts as the last ends, and writes keep one steady pace.
    fn headroom(&self, store: &Store) -> usize {
        let live = store.encoded_bytes();
        let wanted = (2 * self.logged_beside_checkpoint).min(live.saturating_sub(MARGIN) / 2);
        HEADROOM.max(live / 4).max(wanted).min((self.limit(store) - live) / 2)
    }
}
