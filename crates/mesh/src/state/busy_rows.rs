//! A second copy of the records that programs are using, packed together.
//!
//! Among millions of dormant records each busy one has a page of memory to itself, and finding a
//! page costs more than reading it. Every change of a record also changes its copy.

use super::{Row, StateMachine};
use crate::volume_map::VolumeMap;
use tallyguard_protocol::ids::VolumeId;
use tallyguard_protocol::planted::Size;

/// The copy takes up to this share of a cell's records.
const ONE_IN: Size = Size { usual: 8, shrunk: 2 };
/// A smaller cell has no copy.
const LEAST_RECORDS: Size = Size { usual: 1 << 20, shrunk: 4 };

#[derive(Debug, Clone, Default)]
pub(super) struct BusyRows {
    rows: VolumeMap<Row>,
    next_to_empty: usize,
}

impl BusyRows {
    #[inline]
    pub fn get(&self, volume: VolumeId) -> Option<&Row> {
        if self.rows.len() == 0 { None } else { self.rows.get(volume) }
    }

    pub fn note_change(&mut self, volume: VolumeId, row: &Row) {
        if self.get(volume).is_some() {
            self.rows.insert(volume, row.clone());
        }
    }
}

impl StateMachine {
    /// A program is asking about `volume`.
    pub fn note_use(&mut self, volume: VolumeId) {
        if self.busy.rows.len() < self.room_for_busy_rows()
            && self.busy.get(volume).is_none()
            && let Some(row) = self.state.rows.get(volume)
        {
            self.busy.rows.insert(volume, row.clone());
        }
    }

    /// Makes [`Self::row`] quicker for `volumes`, by loading all their records at once.
    pub fn prefetch(&self, volumes: impl Iterator<Item = VolumeId> + Clone) {
        if self.busy.rows.len() > 0 {
            self.busy.rows.prefetch(volumes.clone());
        }
        self.state.rows.prefetch(volumes.filter(|&volume| self.busy.get(volume).is_none()));
    }

    /// As [`Self::prefetch`], for every copy of the records.
    pub(super) fn prefetch_to_change(&self, volumes: impl Iterator<Item = VolumeId> + Clone) {
        let copies = [&self.state.rows, &self.busy.rows].into_iter().chain(&self.changed_rows);
        copies.filter(|rows| rows.len() > 0).for_each(|rows| rows.prefetch(volumes.clone()));
    }

    /// If the copy is full it drops one shard, whose busy records soon come back.
    pub(super) fn make_room_for_busy_rows(&mut self) {
        if self.busy.rows.len() >= self.room_for_busy_rows().max(1) {
            let BusyRows { rows, next_to_empty } = &mut self.busy;
            *next_to_empty = (*next_to_empty + 1) % rows.shard_count();
            rows.remove_from_shard(*next_to_empty, |_, _| true);
        }
    }

    fn room_for_busy_rows(&self) -> usize {
        let records = self.state.rows.len();
        if records < LEAST_RECORDS.get() { 0 } else { records / ONE_IN.get() }
    }
}
