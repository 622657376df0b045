//! How the floors record a cell that is leaving the mesh.

use crate::ids::Lineage;

const LEAVER: &str = "tallyguard leaving cell ";

/// Charters, views and the floors' files can take no new field. So they list a cell that is leaving
/// among the programs, with this name and a floor of 1.
pub fn leaver_entry(cell: Lineage) -> String {
    format!("{LEAVER}{cell}")
}

/// The cell that `entry` stands for, if it is no program's name.
pub fn leaver_in(entry: &str) -> Option<Lineage> {
    entry.strip_prefix(LEAVER)?.parse().ok().filter(|&cell| leaver_entry(cell) == entry)
}
