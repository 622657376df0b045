//! What a volume with segments makes of its room: when it spills, how hard it merges, and when it warns.

use super::admission::LEAST_INVENTORIES_A_LOG;
use crate::disk::News;
use crate::instance::room::{RoomRule, SegmentSums};
use crate::segment::{RunShares, Runs};
use crate::{SegmentSizes, SpillLimits};
use tallyguard_layout::Listed;

/// Writes are slowed in full once the upper runs are past due by this share of the base, and twice the easy tables.
const MOST_EXCESS_SHARE: u64 = 6;
/// Readers may keep this share of the volume in replaced segments. Then merges of more than that share wait.
const READERS_SHARE: u64 = 32;
/// A smaller fall of the capacity may be the file system's own.
const LEAST_LOSS: u64 = 32 << 10;
/// A long segment has up to a table and a half.
const STEPS_A_TABLE: u64 = 4;
const MOST_STEPS: u64 = 6;
const SHORT_PAUSE_TICKS: u32 = 20;
const LONGEST_PAUSE_TICKS: u32 = 3000;

/// Another program may take each block that a merge frees, and so the whole reserve, step by step.
#[derive(Default)]
struct MergePause {
    /// At the last step's start.
    capacity: u64,
    /// It doubles with each step that loses room.
    last_ticks: u32,
    ticks_left: u32,
}

pub(super) struct DiskRoom {
    limits: SpillLimits,
    has_warned: bool,
    pause: MergePause,
    /// These three are of the runs. They take too long to find for each write.
    pub sums: SegmentSums,
    shares: RunShares,
    bytes_an_entry: u64,
    /// The size of the next segments, or 0 if they have their usual one.
    long_segment: u64,
    /// The size that the reserve is to have room for, and which of the disk's answers will show that it has.
    wanted_segment: u64,
    deciding_answer: u64,
    /// The table spills at this size. This and the rest are the rule's last word.
    pub table_bytes: usize,
    capacity: u64,
    lacks_reserve: bool,
    kept: u64,
    spare: u64,
    /// A write that was refused would be refused again, or any write would.
    pub is_full: bool,
    pub spill_fits: bool,
    /// A merge's record would list a part of the spill. After a crash that part stays, and all of the table is
    /// spilled again. So no merge goes on beside a spill that would not fit twice.
    pub spills_alone: bool,
}

impl DiskRoom {
    pub fn new(limits: SpillLimits, runs: &Runs) -> Self {
        let mut room = Self {
            limits,
            has_warned: false,
            pause: MergePause::default(),
            sums: SegmentSums::default(),
            shares: RunShares::default(),
            bytes_an_entry: 0,
            long_segment: 0,
            wanted_segment: 0,
            deciding_answer: 0,
            table_bytes: limits.table_bytes,
            capacity: 0,
            lacks_reserve: false,
            kept: 1,
            spare: u64::MAX,
            is_full: false,
            spill_fits: true,
            spills_alone: false,
        };
        room.note_runs(runs);
        room
    }

    pub fn note_runs(&mut self, runs: &Runs) {
        let (stored, largest) = (runs.stored_bytes(), runs.largest_segments());
        let list = runs.encode().len() + runs.files().count() * size_of::<Listed>();
        let lists = (LEAST_INVENTORIES_A_LOG * list) as u64;
        self.sums =
            SegmentSums { stored, runs: runs.count(), largest, lists, ..SegmentSums::default() };
        (self.shares, self.bytes_an_entry) = (runs.shares(), runs.bytes_an_entry());
    }

    pub fn follow(&mut self, rule: &RoomRule, is_full: bool, frozen: u64) {
        (self.table_bytes, self.kept, self.spare) = (rule.table_bytes(), rule.kept(), rule.spare());
        (self.is_full, self.spill_fits) = (is_full || self.spare == 0, rule.rewrite_fits());
        self.spills_alone = self.spare < frozen;
        let used = rule.segments.map_or(0, |it| it.used);
        (self.capacity, self.lacks_reserve) = (rule.capacity, rule.capacity < used + self.kept);
        if !self.lacks_reserve {
            (self.pause.last_ticks, self.pause.ticks_left) = (0, 0);
        }
    }

    /// Call it as a merge's step begins. The next waits if the last has lost some of the reserve.
    pub fn note_step(&mut self) {
        let before = std::mem::replace(&mut self.pause.capacity, self.capacity);
        let has_lost = self.lacks_reserve && self.capacity + LEAST_LOSS < before;
        let last = self.pause.last_ticks;
        self.pause.last_ticks =
            if has_lost { (2 * last + 1).min(LONGEST_PAUSE_TICKS) } else { last * 7 / 8 };
        self.pause.ticks_left = if has_lost { self.pause.last_ticks } else { 0 };
    }

    pub fn is_paused(&self) -> bool {
        self.pause.ticks_left > 0
    }

    /// A shorter pause may come from the file system's own doings.
    pub fn is_losing_room(&self) -> bool {
        self.is_paused() && self.pause.last_ticks > SHORT_PAUSE_TICKS
    }

    pub fn tick(&mut self) {
        self.pause.ticks_left = self.pause.ticks_left.saturating_sub(1);
    }

    /// From 0 while the disk is roomy, to 1 when nothing is spare. Above 0, everything is merged.
    pub fn tightness(&self) -> f64 {
        (1.0 - self.spare as f64 / self.roomy() as f64).max(0.0)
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
        let most = (self.sums.stored / READERS_SHARE).max(self.table_bytes as u64);
        match held {
            1.. if self.spare == 0 => self.limits.sizes.segment_for(self.sums.stored),
            _ if held > most && self.overgrowth() < 1.0 => most,
            _ => u64::MAX,
        }
    }

    /// Each segment takes two or three syncs. So where those are slow, segments are about as large as if the volume
    /// had filled its free room. Their size moves in steps, and grows only once the reserve has followed.
    pub fn follow_the_syncs(
        &mut self,
        rule: &RoomRule,
        are_slow: bool,
        (asked, answered): (u64, u64),
    ) {
        let (sizes, step) = (self.limits.sizes, self.limits.table_bytes as u64 / STEPS_A_TABLE);
        let free = rule.capacity.saturating_sub(rule.segments.map_or(0, |it| it.used));
        let bytes = (sizes.segment_for(free) / step.max(1)).min(MOST_STEPS) * step;
        let wanted =
            if are_slow && bytes > sizes.segment_for(self.sums.stored) { bytes } else { 0 };
        if wanted > std::mem::replace(&mut self.wanted_segment, wanted) {
            self.deciding_answer = asked + 1;
        }
        let is_held = answered >= self.deciding_answer;
        self.long_segment = if is_held { wanted } else { wanted.min(self.long_segment) };
    }

    /// The reserve holds the spill's and the merge's next long segment, and so meets a hidden quota before they do.
    pub fn for_long_segments(&self) -> u64 {
        2 * self.wanted_segment
    }

    pub fn segment_sizes(&self) -> SegmentSizes {
        let sizes = self.limits.sizes;
        SegmentSizes { least_segment: sizes.least_segment.max(self.long_segment as usize), ..sizes }
    }

    fn roomy(&self) -> u64 {
        self.kept + self.sums.stored / 16
    }

    /// Merges free room and writes take it all the time, so it warns again only after the disk has had plenty.
    pub fn warning(&mut self) -> Option<News> {
        let (stored, spare) = (self.sums.stored, self.spare);
        self.has_warned &= spare < 2 * self.roomy() + stored / 2;
        let is_due = spare < self.roomy() && !std::mem::replace(&mut self.has_warned, true);
        is_due.then_some(News::NearlyFull { stored, spare })
    }

    /// Whether so many deletions hide enough to be spilled for the room that they will free.
    pub fn is_worth_spilling(&self, deletions: usize) -> bool {
        let hidden = (deletions as u64).saturating_mul(self.bytes_an_entry);
        hidden >= (self.sums.stored / 8).max(self.limits.table_bytes as u64)
    }
}
