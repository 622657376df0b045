//! Keeps track of the rows that a checkpoint must hold, so that it need not look at the others.

use super::{Row, State, StateMachine};
use crate::volume_map::VolumeMap;
use tallyguard_protocol::ids::VolumeId;
use tallyguard_protocol::planted::{Bug, Size};

/// A checkpoint holds fewer records than this, unless a drain or the last update is under way. It
/// is twice the shards of the largest cell, so the snapshot behind an update costs the core less
/// than the changes in it did.
const CHECKPOINT_ROWS: Size = Size { usual: 1 << 16, shrunk: 2 };

impl State {
    /// Whether its checkpoints rest on files of records. Release 0.2 cannot read those.
    pub fn has_record_files(&self) -> bool {
        self.level_3.is_some() && self.rows.len() >= CHECKPOINT_ROWS.get()
    }
}

impl StateMachine {
    /// For a state that has just gone to the log whole, or is blank.
    pub fn logged(state: State) -> Self {
        Self { changed_rows: state.has_record_files().then(VolumeMap::default), ..Self::new(state) }
    }

    pub(super) fn note_change(&mut self, volume: VolumeId, row: &Row) {
        if let Some(changed) = &mut self.changed_rows {
            changed.insert(volume, row.clone());
        }
    }

    /// Call once a tick.
    pub fn settle_rows(&mut self) {
        self.state.rows.settle_some();
    }

    /// About how many rows the next checkpoint would hold.
    pub fn checkpoint_rows(&self) -> usize {
        match self.state.has_record_files() {
            true => self.latest_rows().len().min(CHECKPOINT_ROWS.get()),
            false => self.state.rows.len(),
        }
    }

    /// Hands the changed rows over to the files of records, once there are enough of them. The
    /// inner none stands for all rows.
    pub fn take_changed_rows(&mut self) -> Option<Option<VolumeMap<Row>>> {
        if !self.state.has_record_files() || self.latest_rows().len() < CHECKPOINT_ROWS.get() {
            return None;
        }
        let mut changed = self.changed_rows.replace(VolumeMap::default());
        if Bug::ChangedRecordsForgotten.is_planted() {
            changed = changed.map(|_| VolumeMap::default());
        }
        Some(changed)
    }

    /// The state with only those rows that the files of records lack.
    pub fn state_for_checkpoint(&mut self) -> State {
        let latest = self.latest_rows().clone();
        let all = std::mem::replace(&mut self.state.rows, latest);
        let state = self.state.clone();
        self.state.rows = all;
        state
    }

    fn latest_rows(&self) -> &VolumeMap<Row> {
        self.changed_rows.as_ref().unwrap_or(&self.state.rows)
    }
}
