//! The room of a volume with segments, and the pace of its writes.

use super::{LayerFiles, PaceTime};
use crate::store::Store;
use crate::{Error, Stall};

/// One starts its log, and one lists its run.
const INVENTORIES_A_SPILL: u32 = 2;
const LEAST_INVENTORIES_A_LOG: usize = 16;

/// `backlog` is what waits to be logged.
impl LayerFiles {
    pub fn take_room_request(&mut self) -> bool {
        self.room.take_request()
    }

    pub fn note_room(&mut self, free: u64) {
        self.room.take_answer(free);
    }

    /// What is in memory, and has yet to take its room on the disk.
    pub(super) fn owed(&self, store: &Store, backlog: usize) -> usize {
        let frozen = store.frozen_bytes().saturating_sub(self.pace.spilled());
        let lent = self.lent_bytes.min(2 * self.room.table_bytes);
        (store.encoded_bytes() + frozen + backlog).saturating_sub(lent)
    }

    pub fn room_for_writes(&self, store: &Store, backlog: usize) -> u64 {
        self.room.spare(self.owed(store, backlog)) / 2
    }

    /// Refuses a write of `bytes` that would take the room which deletions need.
    pub fn admit(
        &mut self,
        bytes: usize,
        is_deletion: impl FnOnce() -> bool,
        store: &Store,
        backlog: usize,
    ) -> Result<(), Error> {
        let owed = self.owed(store, backlog);
        if self.room.admits(bytes, false, owed) {
            self.refused_bytes = 0;
            return Ok(());
        }
        if self.room.admits(bytes, is_deletion(), owed) {
            return Ok(());
        }
        self.refused_bytes = bytes;
        self.room.ask_again();
        self.wants_to_begin = !self.may_merge;
        let will_spill = self.is_spilling || self.spill_frees_room(store, backlog);
        let has_work = store.runs().has_merge_work(u64::MAX) || !self.has_compacted;
        let will_merge = has_work || !self.is_idle();
        if self.wants_to_begin || will_merge || will_spill || self.room.may_have_grown() {
            return Err(Error::Unavailable(Stall::MakingRoom));
        }
        let held = self.room.stored as usize + owed;
        let limit = held + self.room_for_writes(store, backlog) as usize;
        Err(Error::TooLarge { what: "volume on this disk", found: held + bytes, limit })
    }

    /// Only a spill lets the logs go, and lets a merge drop what the table's writes have replaced.
    fn spill_frees_room(&self, store: &Store, backlog: usize) -> bool {
        let has_grown = store.table_entries() > 0 || self.inventories > INVENTORIES_A_SPILL;
        has_grown && self.is_full(store, backlog) && self.spill_fits(store)
    }

    fn is_full(&self, store: &Store, backlog: usize) -> bool {
        !self.room.admits(self.refused_bytes, false, self.owed(store, backlog))
    }

    pub fn spill_fits(&self, store: &Store) -> bool {
        self.room.holds(store.encoded_bytes())
    }

    /// `logged` is what the logs have taken since the table was last frozen.
    pub fn spill_is_due(&self, store: &Store, logged: usize, backlog: usize) -> bool {
        logged.max(store.encoded_bytes()) >= self.room.table_bytes
            || store.table_entries() >= self.limits.table_entries
            || self.room.is_worth_spilling(store.table_entries() - store.keys())
            || !self.is_merging(store) && self.spill_frees_room(store, backlog)
    }

    /// A large volume's inventories can fill a log by themselves. But a spill's own must not call for the next.
    pub fn weight_of_lists(&self, bytes: usize) -> usize {
        bytes.min(self.room.table_bytes / LEAST_INVENTORIES_A_LOG)
    }

    pub fn spill_allows(&self) -> bool {
        self.pace.spill_allows(self.room.table_bytes)
    }

    pub fn now(&self) -> PaceTime {
        self.pace.now()
    }

    pub(super) fn largest_merge(&self) -> u64 {
        self.room.largest_merge(self.listing.held_bytes)
    }

    fn is_merging(&self, store: &Store) -> bool {
        self.merge.is_some()
            || !self.is_resting && store.runs().has_merge_work(self.largest_merge())
    }

    /// Writes wait only for a merge that can go on without them.
    pub fn merges_allow(&mut self, queued: PaceTime, store: &Store, backlog: usize) -> bool {
        self.pace.merges_allow(queued, self.is_merging(store), self.room.table_bytes)
            || self.merge.is_none() && self.listing.is_outdated() && self.is_tight(store, backlog)
    }

    pub(super) fn is_tight(&self, store: &Store, backlog: usize) -> bool {
        self.room.tightness(self.owed(store, backlog)) > 0.0 || self.is_full(store, backlog)
    }

    pub fn note_logged(&mut self, bytes: usize, entry_bytes: usize, store: &Store, backlog: usize) {
        (self.may_merge, self.wants_to_begin) = (true, false);
        self.room.note_written(bytes);
        let extra_runs = store.runs().count().saturating_sub(self.limits.easy_runs);
        let pressure = self.room.tightness(self.owed(store, backlog)).max(self.room.overgrowth());
        self.pace.note_logged(entry_bytes, extra_runs, pressure);
    }

    pub fn note_freeze(&mut self, store: &Store) {
        self.is_spilling = true;
        self.lent_bytes = store.frozen_bytes().saturating_sub(self.room.table_bytes);
        self.pace.begin_spill(store.frozen_bytes());
    }

    /// The logs and the checkpoint before the last spill have been removed.
    pub fn note_spill_end(&mut self) {
        self.is_spilling = false;
        self.room.note_freed(std::mem::take(&mut self.lent_bytes));
    }

    pub fn note_removal(&mut self) {
        self.room.note_freed(0);
    }
}
