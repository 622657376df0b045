//! Whether a volume may have come from a recovery, in another cell, that is later than its host's export.
//!
//! A recovery takes a generation above all others in the mesh, and a cell's highest generation rises to that of any
//! cell that a volume comes from. So the export is new enough only if it lists one as high.

use crate::ids::{Route, VolumeId};
use crate::record::Record;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct Arrivals {
    /// The highest generation in the export.
    listed: u16,
    /// The volumes that have not been seen with an owner since their last move.
    unclaimed: BTreeMap<VolumeId, OwnerlessStay>,
    changed: BTreeSet<VolumeId>,
}

struct OwnerlessStay {
    cell: Route,
    /// Only a request with a higher serial was sent after the volume had come.
    seen_at: u64,
    /// That cell's highest generation, once it has said.
    generation: Option<u16>,
}

impl Arrivals {
    pub fn take_briefing(&mut self, generation: u16) {
        if std::mem::replace(&mut self.listed, generation) != generation {
            self.changed.extend(self.unclaimed.keys());
        }
    }

    /// Takes the first reading of a volume's stay in `cell`. Says whether that cell must be asked for its generation.
    pub fn begin_stay(
        &mut self,
        volume: VolumeId,
        head: &Record,
        cell: Route,
        serial: u64,
    ) -> bool {
        self.forget(volume);
        // A recovery clears the owner.
        let is_suspect = head.moves > 0 && head.owner.is_none();
        if is_suspect {
            self.unclaimed
                .insert(volume, OwnerlessStay { cell, seen_at: serial, generation: None });
            self.changed.insert(volume);
        }
        is_suspect
    }

    pub fn forget(&mut self, volume: VolumeId) {
        self.changed.extend(self.unclaimed.remove(&volume).map(|_| volume));
    }

    pub fn take_generation(&mut self, cell: Route, serial: u64, generation: u16) {
        for (&volume, it) in &mut self.unclaimed {
            if it.cell == cell && it.seen_at < serial && it.generation.is_none() {
                it.generation = Some(generation);
                self.changed.insert(volume);
            }
        }
    }

    pub fn next_change(&mut self) -> Option<(VolumeId, bool)> {
        let volume = self.changed.pop_first()?;
        let may_be_later = |it: &OwnerlessStay| it.generation.is_none_or(|it| it > self.listed);
        Some((volume, self.unclaimed.get(&volume).is_some_and(may_be_later)))
    }
}
