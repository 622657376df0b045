//! Changes of owner that wait for the voters' tips.
//!
//! Such a change takes effect in two steps. Its entry freezes the volume. Once a majority of each
//! set of voters has reported its tips as of that entry, it is *settled*: it is judged against a
//! record that holds every acked write. If it then fails, the owner goes on and notices nothing.

use super::{Operation, StateMachine, Vetted};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use tallyguard_protocol::ids::VolumeId;
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::VolumeState;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) enum DeferredChange {
    Operation(Operation),
    Order { vetted: Arc<Vetted>, volumes: Vec<VolumeId> },
}

impl DeferredChange {
    fn volumes(&self) -> &[VolumeId] {
        match self {
            Self::Operation(operation) => std::slice::from_ref(&operation.volume),
            Self::Order { volumes, .. } => volumes,
        }
    }
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Freezes {
    /// Each beside the index of its entry, in the order of the log.
    waiting: VecDeque<(u64, DeferredChange)>,
    /// The index of the last of those that names each volume.
    frozen: BTreeMap<VolumeId, u64>,
    /// The index of the last one that has been settled. They are settled in order.
    settled: u64,
}

impl Freezes {
    pub fn contains(&self, volume: VolumeId) -> bool {
        self.frozen.contains_key(&volume)
    }

    pub fn settled(&self) -> u64 {
        self.settled
    }

    /// The index of the last entry that froze anything.
    pub fn newest(&self) -> u64 {
        self.waiting.back().map_or(self.settled, |&(index, _)| index)
    }

    /// Whether an entry after `index` has frozen `volume`, and is not yet settled.
    pub fn has_frozen_after(&self, index: u64, volume: VolumeId) -> bool {
        self.frozen.get(&volume).is_some_and(|&at| at > index)
    }

    /// What the entries after `index` have frozen, in the order of the log.
    pub fn after(&self, index: u64) -> impl Iterator<Item = (u64, VolumeId)> {
        let first = self.waiting.partition_point(|&(at, _)| at <= index);
        let later = self.waiting.range(first..);
        later.flat_map(|(at, waiting)| waiting.volumes().iter().map(|&volume| (*at, volume)))
    }

    pub(super) fn push(&mut self, index: u64, waiting: DeferredChange) {
        self.frozen.extend(waiting.volumes().iter().map(|&volume| (volume, index)));
        self.waiting.push_back((index, waiting));
    }

    fn pop_through(&mut self, index: u64) -> Option<DeferredChange> {
        let (at, waiting) = self.waiting.pop_front_if(|(at, _)| *at <= index)?;
        self.settled = at;
        for &volume in waiting.volumes() {
            if !self.has_frozen_after(at, volume) {
                self.frozen.remove(&volume);
            }
        }
        Some(waiting)
    }
}

impl StateMachine {
    /// Begins a claim or a destroy. One that would fail freezes nothing, so replays slow no owner.
    pub(super) fn begin(&mut self, operation: &Operation) {
        // On a frozen volume it is dropped. Its coordinator submits it again after the thaw.
        if self.state.freezes.contains(operation.volume) || self.plan(operation).is_none() {
            return self.state.note_failure(operation);
        }
        match self.volume_state(operation.volume) {
            VolumeState::Live(record) if record.owner.is_some() => {
                self.state.freezes.push(self.state.index, DeferredChange::Operation(*operation));
            }
            _ => self.execute(operation),
        }
    }

    /// Carries out all that a majority of each set of voters has reported on.
    pub(super) fn settle(&mut self) {
        if self.state.freezes.waiting.is_empty() {
            return;
        }
        let reported = match self.state.majority_index(|progress| progress.reported) {
            1.. if Bug::ReportSettlesAnyFreeze.is_planted() => u64::MAX,
            reported => reported,
        };
        while let Some(waiting) = self.state.freezes.pop_through(reported) {
            match waiting {
                DeferredChange::Operation(operation) => self.execute(&operation),
                DeferredChange::Order { vetted, .. } => drop(self.complete_order(&vetted)),
            }
        }
    }
}
