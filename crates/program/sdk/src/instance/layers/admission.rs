//! When a volume with segments spills or merges for the sake of room, and the pace of its writes.

use super::{LayerFiles, PaceTime};
use crate::instance::ownership::Course;
use crate::instance::room::{RoomRule, SegmentSums};
use crate::store::Store;

/// One starts its log, and one lists its run.
const INVENTORIES_A_SPILL: u32 = 2;
pub(super) const LEAST_INVENTORIES_A_LOG: usize = 16;

impl LayerFiles {
    /// For the rule, of a volume whose files take `used`.
    pub fn sums(&self, used: u64, store: &Store) -> SegmentSums {
        let frozen = store.frozen_sizes().map(|it| self.limits.sizes.most_spilled(it)).sum::<u64>();
        let unspilled = frozen.saturating_sub(self.pace.spilled() as u64);
        let largest = self.room.sums.largest + self.room.for_long_segments();
        SegmentSums { used, unspilled, largest, ..self.room.sums }
    }

    pub fn follow_the_syncs(&mut self, rule: &RoomRule, questions: (u64, u64)) {
        self.room.follow_the_syncs(rule, self.pace.has_slow_syncs, questions);
    }

    pub fn follow(&mut self, rule: &RoomRule, is_full: bool, store: &Store) {
        self.room.follow(rule, is_full, store.frozen_bytes() as u64);
    }

    /// Whether a spill or a merge is under way or about to begin. One that has found the disk full makes no room.
    pub fn makes_room(&self, store: &Store) -> bool {
        let will_spill = self.is_writing_a_spill() || self.spill_frees_room(store);
        let will_merge =
            store.runs().has_merge_work(u64::MAX) && !self.is_resting || !self.has_compacted;
        (will_spill || will_merge) && !self.room.is_losing_room() || !self.is_idle()
    }

    /// Only a spill lets the logs go, and lets a merge drop what the table's writes have replaced.
    fn spill_frees_room(&self, store: &Store) -> bool {
        let has_grown = store.table_entries() > 0 || self.inventories > INVENTORIES_A_SPILL;
        has_grown && self.room.is_full && self.room.spill_fits && !self.spill_rests
    }

    /// `logged` is what the logs have taken since the table was last frozen.
    pub fn spill_is_due(&self, store: &Store, logged: usize) -> bool {
        logged.max(store.encoded_bytes()) >= self.room.table_bytes
            || store.table_entries() >= self.limits.table_entries
            || self.room.is_worth_spilling(store.table_entries() - store.keys())
            || !self.is_merging(store) && !self.room.is_paused() && self.spill_frees_room(store)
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

    fn merges_wait(&self) -> bool {
        self.is_resting || self.room.is_paused() || self.room.spills_alone && !self.spill_rests
    }

    pub(super) fn may_continue_the_spill(&self) -> bool {
        !(self.spill_rests || self.room.spills_alone && self.merge.is_some())
    }

    fn is_merging(&self, store: &Store) -> bool {
        self.merge.is_some()
            || !self.merges_wait() && store.runs().has_merge_work(self.largest_merge())
    }

    /// Writes wait only for a merge that can go on without them.
    pub fn merges_allow(&mut self, queued: PaceTime, store: &Store) -> bool {
        self.pace.merges_allow(queued, self.is_merging(store), self.room.table_bytes)
            || self.merge.is_none() && self.listing.is_outdated() && self.is_tight()
    }

    /// Whether merges are so far behind that a launch must get them further before it may be killed.
    pub fn is_far_behind(&self, store: &Store) -> bool {
        store.runs().count() > self.limits.easy_runs
    }

    /// Whether the launch's first write should go on waiting for a spill or a merge.
    pub fn is_catching_up(&self, store: &Store) -> bool {
        let is_busy = self.is_merging(store) || self.is_writing_a_spill() || !self.is_idle();
        is_busy && self.pace.is_patient(self.pace.first_write)
    }

    pub fn is_writing_a_spill(&self) -> bool {
        self.is_spilling && !self.spill_rests
    }

    pub fn is_full(&self) -> bool {
        self.room.is_full
    }

    /// A close first does the merging that its writes owe, or that a refused one waits for.
    pub(super) fn may_begin_merges(&mut self, course: Course, backlog: usize) -> bool {
        let is_owed = self.pace.merges_lag() || self.room.is_full;
        let is_wanted = course == Course::Serve
            || backlog > 0
            || course == Course::Close && self.pace.may_delay_a_close() && is_owed;
        is_wanted && !self.merges_wait()
    }

    pub(super) fn is_tight(&self) -> bool {
        self.room.tightness() > 0.0 || self.room.is_full
    }

    /// An instance that only reads changes no file, so it merges nothing.
    pub fn note_write(&mut self) {
        (self.may_merge, self.pace.first_write) = (true, self.pace.now());
    }

    pub fn note_logged(&mut self, entry_bytes: usize, store: &Store) {
        let extra_runs = store.runs().count().saturating_sub(self.limits.easy_runs);
        let pressure = self.room.tightness().max(self.room.overgrowth());
        self.pace.note_logged(entry_bytes, extra_runs, pressure);
    }

    pub fn note_freeze(&mut self, store: &Store) {
        (self.is_spilling, self.may_merge) = (true, true);
        self.pace.begin_spill(store.frozen_bytes());
    }

    /// The logs and the checkpoint before the last spill have been removed.
    pub fn note_spill_end(&mut self) {
        self.is_spilling = false;
    }
}
