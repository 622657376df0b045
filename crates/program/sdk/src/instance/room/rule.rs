//! The rule that admits every write: whatever the volume holds afterwards, its next *rewrite* must fit.
//!
//! A rewrite is a checkpoint, a spill or a merge, and nothing else gives room back. What a rewrite has not
//! finished counts as free, since a crash removes it. `journal/room.md` has the reasons for each part.

use crate::SpillLimits;
use crate::instance::checkpoint::MAX_SMALL_BYTES;
use crate::limits::MAX_LIVE;
use crate::segment::TableSize;

/// What a volume with no segments keeps for deletions, and for the file system's own needs.
const MOST_KEPT: u64 = 2 << 20;
const KEPT_SHARE: u64 = 4;
/// A checkpoint and the log that follows it take a few blocks, however little they hold.
const LEAST_MARGIN: u64 = 16 << 10;
/// What is left for that checkpoint once nearly all has been deleted, and the share of a tiny disk.
const LAST_WAY_OUT: u64 = 128 << 10;
const LAST_WAY_OUT_SHARE: u64 = 32;
/// Its logs get at least this share of its data, or nearly every write would need a checkpoint.
const LEAST_LOG_SHARE: u64 = 16;
/// A table takes at most this share of a small disk, or the reserve would take it all.
const TABLES_A_DISK: u64 = 16;
/// But it may take this share of its usual size.
const LEAST_TABLE_SHARE: usize = 32;
/// Beside the largest of each run: the merge's output, one that waits to be removed, and two for runs to come.
const SPARE_SEGMENTS: u64 = 4;
/// A volume that takes at most this share of its capacity, and leaves this much, is *roomy*.
const ROOMY_SHARE: u64 = 8;
const LEAST_ROOMY: u64 = 64 << 20;

/// Whether none of the rule's sums could bind a volume with no segments, if its files, its table and its backlog
/// take `bytes` together. Such a volume skips them.
pub(in crate::instance) fn is_roomy(capacity: u64, bytes: u64) -> bool {
    ROOMY_SHARE * bytes + LEAST_ROOMY <= capacity
}

/// What a write would add.
#[derive(Clone, Copy, Default)]
pub(in crate::instance) struct WriteSize {
    pub logged: u64,
    /// The table, once it shows the write.
    pub table: TableSize,
    /// It may take the room that is kept for deletions.
    pub is_deletion: bool,
}

/// What the rule knows of a volume with segments.
#[derive(Clone, Copy, Default)]
pub(in crate::instance) struct SegmentSums {
    /// All of its files.
    pub used: u64,
    /// The segments of its runs.
    pub stored: u64,
    pub runs: usize,
    /// The sum of each run's largest segment. A merge frees a segment only once it has passed all of it.
    pub largest: u64,
    /// Each step of a merge logs the list of segments. This is what those take before a spill is due for them.
    pub lists: u64,
    /// What the frozen table has yet to write.
    pub unspilled: u64,
}

/// One volume at one moment, in bytes.
#[derive(Clone, Copy)]
pub(in crate::instance) struct RoomRule {
    pub limits: SpillLimits,
    pub capacity: u64,
    /// The checkpoint and the logs that the next rewrite of the table replaces.
    pub chain: u64,
    /// What waits to be logged.
    pub backlog: u64,
    /// A checkpoint could take that backlog's place.
    pub may_skip_the_log: bool,
    pub table: TableSize,
    /// None until its first freeze.
    pub segments: Option<SegmentSums>,
}

impl RoomRule {
    /// How much more room `write` needs. With 0 it is admitted.
    pub fn shortfall(&self, write: WriteSize) -> u64 {
        let needed = match self.segments.is_some() || self.spills(write.table) {
            true => self.needed_with_segments(write),
            false => self.needed_in_memory(write),
        };
        needed.saturating_sub(self.capacity)
    }

    /// The logs and the next checkpoint must fit, and so must that checkpoint and the one after it.
    fn needed_in_memory(&self, write: WriteSize) -> u64 {
        let (table, kept) = (write.table.bytes, self.kept_in_memory());
        let least_log = match write {
            WriteSize { is_deletion: true, .. } => 0,
            // So a volume that is full can still overwrite its keys.
            _ if table <= self.table.bytes => (table / LEAST_LOG_SHARE + kept / 2) / 2,
            _ => table / LEAST_LOG_SHARE + kept / 2,
        };
        let logs = if self.may_skip_the_log { 0 } else { self.backlog + write.logged };
        (self.chain + logs).max(table + least_log) + self.for_checkpoints(write.table)
    }

    /// The write is logged, spilled and merged. Unless it is a deletion, a table of those must then fit too.
    fn needed_with_segments(&self, write: WriteSize) -> u64 {
        let sums = self.segments.unwrap_or(SegmentSums { used: self.chain, ..Default::default() });
        let (merges, table_bytes) = (self.for_merges(), self.table_bytes() as u64);
        let kept = merges + if write.is_deletion { 0 } else { 2 * table_bytes };
        // A chain that is longer than usual, as before the first spill or after a long write, gives that room back
        // when it goes.
        let chain = self.chain + self.backlog + write.logged;
        let kept = kept.saturating_sub(chain.saturating_sub(2 * table_bytes));
        let until_then = if sums.runs > 1 { merges } else { self.kept_in_memory().min(merges) };
        sums.used + self.owed(write) + kept.max(until_then)
    }

    /// What is in memory, and has yet to take its room on the disk.
    fn owed(&self, write: WriteSize) -> u64 {
        let unspilled = self.segments.map_or(0, |it| it.unspilled);
        self.backlog + write.logged + unspilled + self.limits.sizes.most_spilled(write.table)
    }

    fn no_write(&self) -> WriteSize {
        WriteSize { table: self.table, ..WriteSize::default() }
    }

    fn spills(&self, table: TableSize) -> bool {
        self.limits.first_bytes <= (table.bytes as usize).min(MAX_LIVE)
    }

    /// The most that the next rewrite of `table` takes.
    fn rewrite(&self, table: TableSize) -> u64 {
        match self.segments.is_some() || self.spills(table) {
            true => self.limits.sizes.most_spilled(table),
            false => table.bytes + table.bytes / 1024,
        }
    }

    /// What must stay free beside the chain. After a crash, a launch writes a small checkpoint again before it
    /// removes what that was to replace.
    fn for_checkpoints(&self, table: TableSize) -> u64 {
        let (rewrite, kept) = (self.rewrite(table), self.kept_in_memory());
        let again = if table.bytes <= MAX_SMALL_BYTES as u64 { rewrite + kept / 4 } else { 0 };
        rewrite + again.max(kept / 2)
    }

    fn kept_in_memory(&self) -> u64 {
        MOST_KEPT.min(self.capacity / KEPT_SHARE)
    }

    fn for_merges(&self) -> u64 {
        let sums = self.segments.unwrap_or_default();
        sums.largest + sums.lists + SPARE_SEGMENTS * self.limits.sizes.segment_for(sums.stored)
    }

    /// The size at which the table of a volume with segments spills.
    pub fn table_bytes(&self) -> usize {
        // A size that followed each answer would move the reserve, and so the next answer.
        let steady = (self.capacity / TABLES_A_DISK / 2 + 1).next_power_of_two();
        let most = self.limits.table_bytes;
        (steady.min(most as u64) as usize).max(most / LEAST_TABLE_SHARE)
    }

    /// Whether the table could be rewritten now. Otherwise only deletions can get the volume out.
    pub fn rewrite_fits(&self) -> bool {
        let rewrite = self.rewrite(self.table);
        let margin = (self.kept_in_memory() / 4).min(rewrite / 4 + LEAST_MARGIN);
        self.segments.map_or(self.chain, |sums| sums.used) + rewrite + margin <= self.capacity
    }

    /// Whether one more file of a block would leave deletions their way out.
    pub fn spares_a_small_file(&self) -> bool {
        let file = WriteSize { logged: LEAST_MARGIN, table: self.table, is_deletion: false };
        self.rewrite_fits() || self.segments.is_none() && self.leaves_a_way_out(file)
    }

    /// Whether a volume that is too full could still get out after this deletion. A checkpoint can take the place
    /// of a deletion's log, so one that deletes nearly all needs only the room for that.
    pub fn leaves_a_way_out(&self, write: WriteSize) -> bool {
        let last = (self.capacity / LAST_WAY_OUT_SHARE).clamp(2 * LEAST_MARGIN, LAST_WAY_OUT);
        self.segments.is_some()
            || self.chain + self.backlog + write.logged + last <= self.capacity
            || Self { table: write.table, ..*self }.rewrite_fits()
    }

    /// Whether the room would last until the table is empty, if every deletion freed as much for its log.
    pub fn takes_its_share(&self, write: WriteSize) -> bool {
        let left = self.capacity.saturating_sub(self.chain + self.backlog);
        let left = left - LEAST_MARGIN.min(left / 2);
        let freed = self.table.bytes.saturating_sub(write.table.bytes);
        u128::from(write.logged) * u128::from(self.table.bytes)
            <= u128::from(freed) * u128::from(left)
    }

    /// Whether `bytes` more of log would take the room of a spill that is under way, and has enough so far.
    pub fn starves_the_spill(&self, bytes: u64) -> bool {
        let Some(SegmentSums { used, unspilled: unspilled @ 1.., .. }) = self.segments else {
            return false;
        };
        let spare = self.capacity.checked_sub(used + unspilled);
        spare.is_some_and(|spare| spare < bytes + self.kept_in_memory().min(unspilled) / 2)
    }

    /// The longest chain beside which a table of `bytes` can be rewritten, in a volume with no segments.
    pub fn ceiling(&self, bytes: u64) -> u64 {
        self.capacity.saturating_sub(self.for_checkpoints(TableSize { bytes, ..self.table }))
    }

    /// What no write but a deletion or a rewrite may take.
    pub fn kept(&self) -> u64 {
        match self.segments {
            Some(_) => self.for_merges() + 2 * self.table_bytes() as u64,
            None => self.kept_in_memory(),
        }
    }

    /// What the disk must hold against others, for a volume with segments. Writes that have been taken can owe
    /// more than two tables, as when others' files have just shrunk the table.
    pub fn reserve(&self) -> u64 {
        let owed = self.owed(self.no_write()).next_multiple_of(self.table_bytes() as u64);
        self.kept().max(owed + self.for_merges())
    }

    /// What is left beside all that is owed and kept, in a volume with segments.
    pub fn spare(&self) -> u64 {
        self.capacity.saturating_sub(self.needed_with_segments(self.no_write()))
    }

    /// The same volume, once a checkpoint has replaced its chain and its backlog.
    pub fn after_a_checkpoint(&self) -> Self {
        Self { chain: self.rewrite(self.table) + LEAST_MARGIN / 4, backlog: 0, ..*self }
    }

    /// Whether a new key would be admitted, now or once the table has been rewritten.
    pub fn can_come_to_write(&self) -> bool {
        let mut rewritten = self.after_a_checkpoint();
        if self.segments.is_some() || self.spills(self.table) {
            let sums = self.segments.unwrap_or_default();
            let stored = sums.stored + self.rewrite(self.table);
            rewritten.segments = Some(SegmentSums { used: stored, stored, ..sums });
            (rewritten.chain, rewritten.table) = (0, TableSize::default());
        }
        self.room_for_writes() > 0 || self.rewrite_fits() && rewritten.room_for_writes() > 0
    }

    /// The most bytes of new keys that could be logged now.
    pub fn room_for_writes(&self) -> u64 {
        let (rule, entry) = (Self { may_skip_the_log: false, ..*self }, self.limits.sizes.block);
        let (mut fits, mut too_much) = (0, self.capacity + 1);
        while fits + 1 < too_much {
            let logged = fits.midpoint(too_much);
            let added = TableSize { bytes: logged, entries: logged / entry as u64, longest_key: 0 };
            match rule.shortfall(WriteSize {
                logged,
                table: self.table + added,
                is_deletion: false,
            }) {
                0 => fits = logged,
                _ => too_much = logged,
            }
        }
        fits
    }
}
