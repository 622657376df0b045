//! Cells that are leaving the mesh for good.
//!
//! Such a cell creates no volume, and the others begin no move to it. So once it has been seen
//! empty, no order that a host has held back can strand a volume there. It still takes imports,
//! since a volume that has left its cell cannot be called back.

use super::State;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::ids::{Lineage, ProgramId};
use tallyguard_protocol::leavers::leaver_entry;

impl State {
    pub(super) fn knows_to_be_leaving(&self, cell: Lineage) -> bool {
        let entry = self.floors.programs.get(&ProgramId::new(&leaver_entry(cell)));
        self.level >= 5 && entry.is_some_and(|&(_, floor)| floor > 0)
    }

    pub(super) fn is_leaving(&self) -> bool {
        self.knows_to_be_leaving(self.lineage)
    }

    /// A move must not wait until its destination has heard who is leaving.
    pub(super) fn floors_for_a_move(&self, floors: FloorLevels) -> FloorLevels {
        if self.level >= 5 { floors.for_a_move() } else { floors }
    }

    /// Call whenever the floors or the level have changed.
    pub(super) fn close_if_leaving(&mut self) {
        if self.is_leaving() {
            self.volume_limit = 0;
        }
    }
}
