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

/// When a write was queued, in the ticks of a [`WritePace`].
#[derive(Clone, Copy, Default)]
pub(crate) struct PaceTime(u32);

#[derive(Default)]
pub(super) struct WritePace {
    now: PaceTime,
    patience: Duration,
    /// What the frozen tables had when the spill began, and how much it has written.
    to_spill: usize,
    spilled: usize,
    /// The entries that have been logged since then.
    logged: usize,
    /// What merges have to write before the next record.
    owed_merging: usize,
    pub first_write: PaceTime,
    closed: Option<PaceTime>,
}

impl WritePace {
    pub fn new(timeout: Duration) -> Self {
        Self { patience: timeout / PATIENCE_SHARE, ..Self::default() }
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

    pub fn note_spilled(&mut self, bytes: usize) {
        self.spilled += bytes;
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

    /// Whether writes are on their way to wait for it.
    pub fn spill_lags(&self, table_bytes: usize) -> bool {
        self.logged > table_bytes / FREE_TABLE_SHARE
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

    pub fn note_merged(&mut self, bytes: usize) {
        self.owed_merging = self.owed_merging.saturating_sub(bytes);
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
