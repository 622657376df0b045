//! How the floors record a cell that is joining the mesh.
//!
//! Until every cell has a new one on record, a revocation can miss it. So a cell is told that the other is
//! new before it gets that record, and sends it no volume until it is told that the other has its tag.
//! Both notes are floors of 0, like the record, so no move carries them and no limited key can write them.

use crate::ids::Lineage;
use crate::order::OTHER_CELL;
use crate::status::CellView;

/// A cell heeds the notes from this level on.
pub const NEWCOMERS_FROM_LEVEL: u8 = 6;

pub fn new_entry(cell: Lineage) -> String {
    format!("{OTHER_CELL}{cell:.16} new")
}

pub fn tagged_entry(cell: Lineage) -> String {
    format!("{OTHER_CELL}{cell:.16} tagged")
}

/// Whether `cell` must get no volume yet, from a cell that `has` some entries.
pub fn is_a_newcomer(cell: Lineage, has: impl Fn(&str) -> bool) -> bool {
    has(&new_entry(cell)) && !has(&tagged_entry(cell))
}

impl CellView {
    /// Whether it lists a program floor of this name, even one of 0.
    pub fn has_entry(&self, name: &str) -> bool {
        self.program_floors.iter().any(|(it, _)| it == name)
    }
}
