//! Keeps track of the rows that a checkpoint must hold, so that it need not look at the others.

use super::{Row, State, StateMachine};
use crate::stored_records::{CHECKPOINT_ROWS, RecordUpdate, has_record_files};
use crate::volume_map::VolumeMap;
use tallyguard_protocol::ids::VolumeId;
use tallyguard_protocol::planted::Bug;

impl StateMachine {
    /// For a state that has just gone to the log whole, or is blank.
    pub fn logged(state: State) -> Self {
        Self { changed_rows: has_record_files(&state).then(VolumeMap::default), ..Self::new(state) }
    }

    pub(super) fn note_change(&mut self, volume: VolumeId, row: &Row) {
        if let Some(changed) = &mut self.changed_rows {
            changed.insert(volume, row.clone());
        }
    }

    /// How many rows the next checkpoint would hold, at most.
    pub fn checkpoint_rows(&self) -> usize {
        match has_record_files(&self.state) {
            true => self.latest_rows().len().min(CHECKPOINT_ROWS.get()),
            false => self.state.rows.len(),
        }
    }

    /// Hands the changed rows over to the files of records, once there are enough of them.
    pub fn take_record_update(&mut self) -> Option<RecordUpdate> {
        if !has_record_files(&self.state) || self.latest_rows().len() < CHECKPOINT_ROWS.get() {
            return None;
        }
        let mut changed = self.changed_rows.replace(VolumeMap::default());
        if Bug::ChangedRecordsForgotten.is_planted() {
            changed = changed.map(|_| VolumeMap::default());
        }
        Some(RecordUpdate { rows: self.state.rows.clone(), changed })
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
