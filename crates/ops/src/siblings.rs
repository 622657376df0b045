//! Each cell's record of the mesh's other cells, by which any copy of the directory learns that it
//! is old.
//!
//! An entry is a program floor of 0, named after the other cell's lineage. That shuts nothing out,
//! and cells of every release since 0.2 keep it for good, carry it through recoveries and sign for it.

use crate::MeshDir;
use crate::cell::Cell;
use crate::deciding;
use crate::leader::Leader;
use crate::waiting::in_parallel;
use anyhow::Result;
use std::time::Duration;
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::ids::Lineage;
use tallyguard_protocol::order::Action;
use tallyguard_protocol::status::CellView;

const PREFIX: &str = "tallyguard cell ";
/// A cell that is down must not hold up the founding of another for long.
const MAX_WAIT: Duration = Duration::from_secs(5);

pub(crate) fn known_to(view: &CellView) -> impl Iterator<Item = Lineage> {
    view.program_floors.iter().filter_map(|(name, _)| name.strip_prefix(PREFIX)?.parse().ok())
}

/// Tells the other cells of the founded cell `new`. Returns a line for each that was not told.
pub fn introduce(
    mesh: &MeshDir,
    new: &Cell,
    signer: &Signer,
    timeout: Duration,
) -> Result<Vec<String>> {
    let (lineage, timeout) = (new.rules()?.lineage(), timeout.min(MAX_WAIT));
    let tell = |cell: &Cell| {
        let mut leader = Leader::of(cell.clone(), timeout)?;
        if known_to(&leader.review()?.view).all(|known| known != lineage) {
            let entry = Action::ProgramFloor { program: format!("{PREFIX}{lineage}"), version: 0 };
            deciding::order(&mut leader, signer, &entry)?;
        }
        anyhow::Ok(())
    };
    let others = mesh.cells().into_iter().filter(|it| it.name != new.name && it.is_founded());
    let untold = in_parallel(others, |cell| {
        tell(&cell).err().map(|why| format!("{} ({why:#})", not_told(&cell, new)))
    });
    Ok(untold.into_iter().flatten().collect())
}

pub(crate) fn not_told(cell: &Cell, of: &Cell) -> String {
    format!(
        "cell {} has no record of cell {1}, so it cannot stop a mesh directory that is older than \
         that; run `tallyguard cell install --cell {1}` while both serve",
        cell.name, of.name
    )
}
