//! Slows writes that outrun spills or merges. Each then waits a little, where otherwise some would wait long.
//!
//! It reads no clock. Bytes that have been spilled or merged earn the right to log bytes.

/// Just past the easy number of runs, each logged byte waits for this many merged ones. Each further run adds one.
const LEAST_RATIO: f64 = 2.0;
/// As the disk's spare room goes, this many more are added.
const FULL_DISK_RATIO: f64 = 32.0;
/// A large transaction waits for no more than this many tables' worth, so that it does not time out.
const MOST_OWED_TABLES: usize = 16;

#[derive(Default)]
pub(super) struct WritePace {
    /// What the frozen tables had when the spill began, and how much it has written.
    to_spill: usize,
    spilled: usize,
    /// The entries that have been logged since then.
    logged: usize,
    /// What merges have to write before the next record.
    owed_merging: usize,
}

impl WritePace {
    pub fn begin_spill(&mut self, frozen_bytes: usize) {
        (self.to_spill, self.spilled, self.logged) = (frozen_bytes, 0, 0);
    }

    pub fn spilled(&self) -> usize {
        self.spilled
    }

    pub fn note_spilled(&mut self, bytes: usize) {
        self.spilled += bytes;
    }

    /// Half a table may be logged beside a spill at once, and the other half as the spill goes on.
    pub fn spill_allows(&self, table_bytes: usize) -> bool {
        let share = (self.spilled as f64 / self.to_spill.max(1) as f64).min(1.0);
        self.logged as f64 <= table_bytes as f64 * (1.0 + share) / 2.0
    }

    pub fn note_logged(&mut self, bytes: usize, extra_runs: usize, tightness: f64, table: usize) {
        self.logged += bytes;
        if extra_runs > 0 || tightness > 0.0 {
            let ratio = LEAST_RATIO + extra_runs as f64 + FULL_DISK_RATIO * tightness * tightness;
            let owed = self.owed_merging + (bytes as f64 * ratio) as usize;
            self.owed_merging = owed.min(MOST_OWED_TABLES.saturating_mul(table));
        } else {
            self.owed_merging = 0;
        }
    }

    pub fn note_merged(&mut self, bytes: usize) {
        self.owed_merging = self.owed_merging.saturating_sub(bytes);
    }

    /// Merges earn a piece at a time, so that much may be owed.
    pub fn merges_allow(&self, piece: usize) -> bool {
        self.owed_merging <= piece
    }
}
