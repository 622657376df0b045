//! How much of its disk a volume with segments keeps back, so that it can always delete.
//!
//! A deletion frees nothing until it has been logged, spilled and merged, and each of those takes room.
//! That is the *reserve*. Writes that would take any of it are refused, unless they are deletions.

use crate::SpillLimits;
use crate::disk::News;
use crate::segment::{RunShares, Runs};

/// A table takes at most this share of a small disk, or the reserve would take it all.
const TABLES_A_DISK: u64 = 16;
/// But it may take this share of its usual size.
const LEAST_TABLE_SHARE: usize = 32;
/// Beside one of each run: the merge's output, one that waits to be removed, and two for runs to come.
const SPARE_SEGMENTS: u64 = 4;
/// A deletion this short is taken on any disk. It is enough for the pages that deleting a few rows rewrites.
const SHORT_DELETION_SHARE: u64 = 128;
/// Writes are slowed in full once the upper runs are past due by this share of the base, and twice the easy tables.
const MOST_EXCESS_SHARE: u64 = 6;
/// Readers may keep this share of the volume in replaced segments. Then merges of more than that share wait.
const READERS_SHARE: u64 = 32;

pub(super) struct DiskRoom {
    limits: SpillLimits,
    /// What the disk last said, less what has been written since.
    free: u64,
    /// What has been written since the disk was last asked.
    unasked: u64,
    is_stale: bool,
    /// How many times it has been asked, has answered, and must answer before the last removal shows.
    asked: u64,
    answered: u64,
    shows_removal: u64,
    has_warned: bool,
    /// These four are of the runs. They take too long to find for each write.
    pub stored: u64,
    shares: RunShares,
    bytes_an_entry: u64,
    for_merges: u64,
    /// The table spills at this size.
    pub table_bytes: usize,
}

impl DiskRoom {
    pub fn new(limits: SpillLimits, runs: &Runs) -> Self {
        let mut room = Self {
            limits,
            free: u64::MAX,
            unasked: 0,
            is_stale: true,
            asked: 0,
            answered: 0,
            shows_removal: 0,
            has_warned: false,
            stored: 0,
            shares: RunShares::default(),
            bytes_an_entry: 0,
            for_merges: 0,
            table_bytes: limits.table_bytes,
        };
        room.note_runs(runs);
        room
    }

    pub fn note_runs(&mut self, runs: &Runs) {
        (self.stored, self.bytes_an_entry) = (runs.stored_bytes(), runs.bytes_an_entry());
        self.shares = runs.shares();
        let segment = self.limits.sizes.segment_for(self.stored);
        self.for_merges = (runs.count() as u64 + SPARE_SEGMENTS) * segment;
        self.is_stale = true;
    }

    pub fn note_written(&mut self, bytes: usize) {
        self.free = self.free.saturating_sub(bytes as u64);
        self.unasked += bytes as u64;
        self.is_stale |= self.unasked > (self.table_bytes / 8) as u64;
    }

    /// At least this much has come back. It counts until the disk's next answer.
    pub fn note_freed(&mut self, bytes: usize) {
        (self.free, self.is_stale) = (self.free.saturating_add(bytes as u64), true);
        self.shows_removal = self.asked + 1;
    }

    pub fn may_have_grown(&self) -> bool {
        self.answered < self.shows_removal
    }

    pub fn ask_again(&mut self) {
        self.is_stale = true;
    }

    pub fn take_request(&mut self) -> bool {
        self.asked += u64::from(self.is_stale);
        std::mem::take(&mut self.is_stale)
    }

    pub fn take_answer(&mut self, free: u64) {
        (self.free, self.unasked, self.answered) = (free, 0, self.answered + 1);
        let most = self.limits.table_bytes;
        let share = free.saturating_add(self.stored) / TABLES_A_DISK;
        // A size that followed each answer would move the reserve, and so the next answer.
        let steady = (share / 2 + 1).next_power_of_two();
        self.table_bytes = (steady.min(most as u64) as usize).max(most / LEAST_TABLE_SHARE);
    }

    /// For a table's worth of deletions, in a log and then in a run, and for the merges that they need.
    fn reserve(&self) -> u64 {
        2 * self.table_bytes as u64 + self.for_merges
    }

    /// What the disk must hold for it. Writes that have been taken can owe more than the reserve's two tables, as
    /// when others' files have just shrunk the table.
    pub fn to_hold(&self, owed: usize) -> u64 {
        self.reserve().max(owed.next_multiple_of(self.table_bytes) as u64 + self.for_merges)
    }

    /// What is left beside the reserve, once the `owed` bytes that are in memory have been written.
    pub fn spare(&self, owed: usize) -> u64 {
        self.free.saturating_sub(self.reserve() + owed as u64)
    }

    pub fn holds(&self, bytes: usize) -> bool {
        self.free > bytes as u64
    }

    /// Whether a write of `bytes` may be taken. It is written twice before it is merged.
    pub fn admits(&self, bytes: usize, is_deletion: bool, owed: usize) -> bool {
        let is_short = bytes as u64 <= self.limits.table_bytes as u64 / SHORT_DELETION_SHARE;
        let kept = if is_deletion { self.for_merges } else { self.reserve() };
        is_deletion && is_short || self.free > kept + (owed + 2 * bytes) as u64
    }

    /// From 0 while the disk is roomy, to 1 when nothing is spare. Above 0, everything is merged.
    pub fn tightness(&self, owed: usize) -> f64 {
        (1.0 - self.spare(owed) as f64 / self.roomy() as f64).max(0.0)
    }

    /// From 0 while merges keep the runs near the size of their data, to 1 when writes have left them far behind.
    pub fn overgrowth(&self) -> f64 {
        let slack = self.limits.easy_tables * self.table_bytes as u64;
        let most = self.shares.base / MOST_EXCESS_SHARE + slack;
        (self.shares.excess().saturating_sub(slack) as f64 / most as f64).min(1.0)
    }

    /// The largest merge that may go on while readers keep `held` bytes of replaced segments.
    ///
    /// A merge frees nothing that a reader holds, so beside a long one it would only make a second copy. But
    /// readers that follow each other without end must not stop it for good. They never get the reserve.
    pub fn largest_merge(&self, held: u64) -> u64 {
        let most = (self.stored / READERS_SHARE).max(self.table_bytes as u64);
        match held {
            1.. if self.spare(0) == 0 => self.limits.sizes.segment_for(self.stored),
            _ if held > most && self.overgrowth() < 1.0 => most,
            _ => u64::MAX,
        }
    }

    fn roomy(&self) -> u64 {
        self.reserve() + self.stored / 16
    }

    /// Merges free room and writes take it all the time, so it warns again only after the disk has had plenty.
    pub fn warning(&mut self) -> Option<News> {
        let spare = self.spare(0);
        self.has_warned &= spare < 2 * self.roomy() + self.stored / 2;
        let is_due = spare < self.roomy() && !std::mem::replace(&mut self.has_warned, true);
        is_due.then_some(News::NearlyFull { stored: self.stored, spare })
    }

    /// Whether so many deletions hide enough to be spilled for the room that they will free.
    pub fn is_worth_spilling(&self, deletions: usize) -> bool {
        let hidden = (deletions as u64).saturating_mul(self.bytes_an_entry);
        hidden >= (self.stored / 8).max(self.limits.table_bytes as u64)
    }
}
