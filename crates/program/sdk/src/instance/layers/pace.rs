//! Slows writes that outrun spills or merges. Each then waits a little, where otherwise some would wait long.
//!
//! Bytes that have been spilled or merged earn the right to log bytes. Merges only keep the runs few and small,
//! so no write waits for them until its call times out.

use crate::TICK;
use std::time::Duration;

/// Just past the easy number of runs, each logged byte waits for this many merged ones. Each further run adds one.
const LEAST_RATIO: f64 = 2.0;
/// As the pressure on the disk's room goes from 0 to 1, this many more are added.
const FULL_PRESSURE_RATIO: f64 = 32.0;
/// A write waits for merges for at most this share of its timeout.
const PATIENCE_SHARE: u32 = 4;
/// Spills and merges pause between their steps, so they may be this share of a table behind.
const FREE_TABLE_SHARE: usize = 4;
/// A backlog is long from this share of a table on.
const LONG_BACKLOG_SHARE: usize = 8;
/// A disk has slow syncs if the append of a single piece lasts for this many ticks, and so for at least one whole.
/// They are quick again once such an append sees no tick.
const SLOW_SYNC_TICKS: u32 = 2;

/// When a write was queued, in the ticks of a [`WritePace`].
#[derive(Clone, Copy, Default)]
pub(crate) struct PaceTime(u32);

/// How much of a segment shares a sync.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum BuildHaste {
    /// One piece.
    Calm,
    /// Those that were sealed during the last append.
    Hurried,
    /// The append waits for more.
    Gathering,
}

/// An append to a segment.
#[derive(Clone, Copy)]
pub(super) struct SegmentAppend {
    pub bytes: usize,
    pub pieces: usize,
    pub began: PaceTime,
}

#[derive(Default)]
pub(super) struct WritePace {
    now: PaceTime,
    patience: Duration,
    /// Stores take only short messages at once, so their syncs count as quick.
    has_copies: bool,
    /// What the frozen tables had when the spill began, and how much it has written.
    to_spill: usize,
    spilled: usize,
    /// The entries that have been logged since then.
    logged: usize,
    pub has_unsealed_writes: bool,
    /// Writes come faster than the log takes them.
    has_long_backlog: bool,
    /// What merges have to write before the next record.
    owed_merging: usize,
    /// The first piece of each spill goes alone, and so measures this again.
    pub has_slow_syncs: bool,
    pub first_write: PaceTime,
    closed: Option<PaceTime>,
}

impl WritePace {
    pub fn new(timeout: Duration, has_copies: bool) -> Self {
        Self { patience: timeout / PATIENCE_SHARE, has_copies, ..Self::default() }
    }

    pub fn now(&self) -> PaceTime {
        self.now
    }

    pub fn tick(&mut self) {
        self.now.0 = self.now.0.wrapping_add(1);
    }

    pub fn begin_spill(&mut self, frozen_bytes: usize) {
        (self.to_spill, self.spilled, self.logged) = (frozen_bytes, 0, 0);
    }

    pub fn spilled(&self) -> usize {
        self.spilled
    }

    pub fn note_spilled(&mut self, append: SegmentAppend) {
        self.spilled += append.bytes;
        self.time(append);
    }

    fn time(&mut self, append: SegmentAppend) {
        if append.pieces == 1 && !self.has_copies {
            let least = if self.has_slow_syncs { 1 } else { SLOW_SYNC_TICKS };
            self.has_slow_syncs = self.now.0.wrapping_sub(append.began.0) >= least;
        }
    }

    /// These were part of a segment that has been given up.
    pub fn forget_spilled(&mut self, bytes: usize) {
        self.spilled = self.spilled.saturating_sub(bytes);
    }

    /// Half a table may be logged beside a spill at once, and the other half as the spill goes on.
    pub fn spill_allows(&self, table_bytes: usize) -> bool {
        let share = (self.spilled as f64 / self.to_spill.max(1) as f64).min(1.0);
        self.logged as f64 <= table_bytes as f64 * (1.0 + share) / 2.0
    }

    pub fn note_backlog(&mut self, bytes: usize, table_bytes: usize) {
        self.has_long_backlog = bytes >= table_bytes / LONG_BACKLOG_SHARE;
    }

    /// It hurries once writes wait for it, or are on their way to.
    pub fn spill_haste(&self, table_bytes: usize, has_begun: bool) -> BuildHaste {
        // Nothing is logged beside a spill that takes the place of a log.
        let holds_up_all = self.logged == 0 && self.has_unsealed_writes;
        let lags = holds_up_all || self.logged > table_bytes / FREE_TABLE_SHARE;
        self.haste(lags, self.has_slow_syncs && (has_begun || self.spilled > 0))
    }

    pub fn merge_haste(&self) -> BuildHaste {
        self.haste(self.merges_lag(), self.has_slow_syncs)
    }

    /// At a piece for each slow sync, a rewrite would soon lag behind a long backlog.
    fn haste(&self, lags: bool, may_gather: bool) -> BuildHaste {
        match () {
            () if may_gather && (lags || self.has_long_backlog) => BuildHaste::Gathering,
            () if lags => BuildHaste::Hurried,
            () => BuildHaste::Calm,
        }
    }

    pub fn merges_lag(&self) -> bool {
        self.owed_merging > 0
    }

    pub fn note_logged(&mut self, bytes: usize, extra_runs: usize, pressure: f64) {
        self.logged += bytes;
        if extra_runs > 0 || pressure > 0.0 {
            let ratio = LEAST_RATIO + extra_runs as f64 + FULL_PRESSURE_RATIO * pressure * pressure;
            self.owed_merging += (bytes as f64 * ratio) as usize;
        } else {
            self.owed_merging = 0;
        }
    }

    pub fn note_merged(&mut self, append: SegmentAppend) {
        self.owed_merging = self.owed_merging.saturating_sub(append.bytes);
        self.time(append);
    }

    /// Whether what began at that time may still wait for merges.
    pub fn is_patient(&self, since: PaceTime) -> bool {
        TICK * self.now.0.wrapping_sub(since.0) < self.patience
    }

    /// The first call is at the start of that close.
    pub fn may_delay_a_close(&mut self) -> bool {
        let closed = *self.closed.get_or_insert(self.now);
        self.is_patient(closed)
    }

    /// Whether a write that was queued at that time may be logged. What it does not wait for is owed no longer.
    pub fn merges_allow(&mut self, queued: PaceTime, has_work: bool, table_bytes: usize) -> bool {
        if !has_work || !self.is_patient(queued) {
            self.owed_merging = 0;
        }
        self.owed_merging <= table_bytes / FREE_TABLE_SHARE
    }
}
