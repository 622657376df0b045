//! Which writes an owner takes, and when it rewrites its files to get their room back.

use super::batch::{Batch, SMALL_BATCH_BYTES};
use super::budget::has_loose_files;
use super::deletion::DeletingWrite;
use super::layers::LayerFiles;
use super::log::Log;
use super::ownership::{Course, Ownership};
use crate::Error;
use crate::changes::check_fits_memory;
use crate::disk::DiskReply;
use crate::format::entry::KeyChange;
use crate::format::file::Block;
use crate::limits::{self, MAX_LIVE, MAX_TRANSACTION};
use crate::store::Store;
use std::io::{self, ErrorKind};
use tallyguard_layout::Inventory;
use tallyguard_protocol::record::WINDOW;

/// Launches that delete before a checkpoint add logs, and a boot needs a descriptor for each.
const MOST_FILES_OF_DELETIONS: usize = 256;

impl Log {
    /// Refuses a write that is too large, or that the disk has no room for. A volume with no segments finds out
    /// the latter by writing.
    pub fn admit<'a>(
        &mut self,
        entries: impl Iterator<Item = KeyChange<'a>> + Clone,
        erases: bool,
        store: &Store,
    ) -> Result<(), Error> {
        let length = entries.clone().map(|entry| entry.encoded_len()).sum();
        limits::check("transaction", length, MAX_TRANSACTION)?;
        let Some(layers) = &mut self.layers else {
            let may_overflow =
                self.spills.first_bytes > MAX_LIVE && store.live_bytes() + length > MAX_LIVE;
            return if may_overflow { check_fits_memory(entries, store) } else { Ok(()) };
        };
        let is_deletion = || DeletingWrite::of(entries.clone(), erases, store).is_some();
        // A record has room for over twice this, which leaves enough for what is already in memory.
        limits::check("list of segments", self.list_bytes, Inventory::MAX_LEN)
            .or_else(|error| if is_deletion() { Ok(()) } else { Err(error) })?;
        layers.admit(length, is_deletion, store, self.backlog_bytes)
    }

    /// Whether the table has grown so that its next snapshot is a spill.
    pub fn spill_is_due(&self, store: &Store) -> bool {
        match &self.layers {
            Some(layers) => {
                layers.spill_is_due(store, self.budget.bytes_since_snapshot, self.backlog_bytes)
            }
            None => self.spills.first_bytes <= store.encoded_bytes().min(MAX_LIVE),
        }
    }

    fn snapshot_is_due(&self, store: &Store) -> bool {
        self.spill_is_due(store)
            || match self.layers {
                Some(_) => has_loose_files(self.files.len()),
                None => self.budget.checkpoint_is_due(store, self.files.len(), self.backlog_bytes),
            }
    }

    /// Queues write `counter`, which `store` does not show yet.
    pub fn push<'a>(
        &mut self,
        counter: u64,
        entries: impl Iterator<Item = KeyChange<'a>> + Clone,
        erases: bool,
        store: &mut Store,
    ) {
        let length: usize = entries.clone().map(|entry| entry.encoded_len()).sum();
        // The empty write that ends one checkpoint must not hide deletions that call for the next.
        if length > 0 || !self.checkpointing {
            self.bytes_before_last_write = store.encoded_bytes();
        }
        self.most_bytes = self.most_bytes.max(store.encoded_bytes());
        let is_due = self.owes_checkpoint || !self.checkpointing && self.snapshot_is_due(store);
        // With segments, `admit` has kept their room, and most writes need not pay to be looked at.
        let is_judged = self.layers.is_none() || is_due;
        let deletion =
            is_judged.then(|| DeletingWrite::of(entries.clone(), erases, store)).flatten();
        let goes_first = is_due
            && length > 0
            && deletion.as_ref().is_some_and(|it| it.is_worth(length))
            && self.checkpoint_may_not_fit(store)
            && self.files.len() < MOST_FILES_OF_DELETIONS;
        self.owes_checkpoint = is_due;
        let snapshot = (is_due && !goes_first).then(|| self.take_snapshot(store));
        let open = self.backlog.pop_back_if(|batch| batch.is_open() && snapshot.is_none());
        let mut batch = open.unwrap_or_else(|| {
            self.budget.records_since_snapshot += 1;
            let block = Block::for_record(length);
            let limit = self.budget.limit(store);
            Batch {
                first: counter,
                last: counter,
                block,
                snapshot,
                unlogged: None,
                limit,
                queued: self.layers.as_deref().map(LayerFiles::now).unwrap_or_default(),
                only_deletes: true,
                only_frees: true,
            }
        });
        batch.last = counter;
        if self.layers.is_none() {
            batch.only_deletes &= deletion.is_some();
            batch.only_frees &= deletion.is_some_and(|it| it.frees(length));
        }
        if goes_first {
            batch.limit = usize::MAX;
        }
        entries.for_each(|entry| entry.append_to(batch.block.buffer()));
        self.backlog_bytes += length;
        self.budget.bytes_since_snapshot += length;
        self.backlog.push_back(batch);
    }

    /// Whether logging the oldest batch would take the room of a checkpoint.
    pub fn is_overflowing(&self, store: &Store) -> bool {
        let (Some(oldest), Some(newest)) = (self.backlog.front(), self.backlog.back()) else {
            return false;
        };
        let bytes = oldest.block.plaintext().len();
        let ends_a_checkpoint = oldest.snapshot.is_some() || self.checkpoint.is_some();
        self.layers.is_none() && self.budget.stored_bytes + bytes > oldest.limit.max(self.budget.limit(store))
            && (bytes > SMALL_BATCH_BYTES || !ends_a_checkpoint)
            // One advance could not cover more.
            && newest.last - oldest.first + 1 < WINDOW
    }

    /// Replaces an overflowing backlog with a checkpoint of `store`, which shows all of it, and an
    /// empty write to carry the hash. Returns that write's counter.
    pub fn skip_the_log(&mut self, ownership: &Ownership, store: &mut Store) -> Option<u64> {
        let counter = ownership.taken + 1;
        let is_free = self.checkpoint.is_none() && counter <= ownership.window_end();
        (is_free && self.is_overflowing(store)).then(|| {
            self.replace_backlog(counter, store);
            counter
        })
    }

    /// It would then end this launch, as it may have ended the last.
    fn checkpoint_may_not_fit(&self, store: &Store) -> bool {
        self.writer.is_none() || self.is_past_its_room(store)
    }

    fn is_past_its_room(&self, store: &Store) -> bool {
        match &self.layers {
            Some(layers) => !layers.spill_fits(store),
            None => !self.budget.has_room(store, self.files.len(), 0, 0.0),
        }
    }

    /// Whether an empty write is needed, since none is queued: to carry a checkpoint's hash or a list of
    /// runs, or to start the checkpoint or the spill that gives back room or memory.
    pub fn wants_a_record(&self, store: &Store, ownership: &Ownership) -> bool {
        if !self.backlog.is_empty() {
            return false;
        }
        let is_all_acked = ownership.acked() >= ownership.taken;
        let has_shrunk = store.encoded_bytes() < self.bytes_before_last_write;
        let can_shrink = self.layers.is_none()
            && !self.checkpointing
            && has_shrunk
            && self.budget.is_nearly_full(store, 0)
            && (is_all_acked || !self.is_past_its_room(store));
        let may_spill = || ownership.course == Course::Serve && !self.checkpointing;
        let is_due = || self.owes_checkpoint || may_spill() && self.spill_is_due(store);
        // An instance that only reads changes nothing on the disk, but for its group.
        let is_owed = self.writer.is_some()
            && is_all_acked
            && is_due()
            && self.layers.as_ref().is_none_or(|layers| layers.spill_fits(store));
        can_shrink
            || self.owes_group && ownership.course == Course::Serve
            || is_owed
            || self.checkpoint.as_ref().is_some_and(|it| it.awaits_record())
            || self.layers.as_deref().is_some_and(LayerFiles::wants_a_record)
    }

    /// Fails if the tip's record has taken room that is kept for deletions, and is not one.
    pub fn check_room_taken(&self, reply: &DiskReply) -> Result<(), Error> {
        match reply {
            DiskReply::NearlyFull if !self.tip_only_deletes => Err(no_room()),
            DiskReply::AllButFull if !self.tip_may_fill_the_disk => Err(no_room()),
            _ => Ok(()),
        }
    }
}

fn no_room() -> Error {
    let why = "No space left on device, but for the room that is kept for deletions";
    Error::disk(io::Error::new(ErrorKind::StorageFull, why))
}
