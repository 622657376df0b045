//! The cells that a mesh directory knows, against those that a cell has on record.

use crate::cell::{Cell, RULES};
use crate::files::document::{Document, exists, list};
use crate::records::gone::gone_path;
use crate::records::mesh_dir::CELLS;
use crate::{MeshDir, invalid};
use anyhow::Result;
use std::collections::BTreeSet;
use std::path::Path;
use tallyguard_protocol::cell::GenesisRules;
use tallyguard_protocol::ids::Lineage;
use tallyguard_protocol::order::OTHER_CELL;
use tallyguard_protocol::status::CellView;

pub(crate) const HOW_TO_MERGE: &str =
    "Merge a newer directory in, with `tallyguard config merge --trust`";

/// The other cells that a cell has on record.
pub(crate) fn siblings_in(view: &CellView) -> impl Iterator<Item = Lineage> {
    view.program_floors.iter().filter_map(|(name, _)| name.strip_prefix(OTHER_CELL)?.parse().ok())
}

/// Fails if `cell` has a cell on record that is neither `known` nor given up.
pub(crate) fn check_siblings(
    mesh: &MeshDir,
    cell: &Cell,
    view: &CellView,
    known: &BTreeSet<Lineage>,
) -> Result<()> {
    let mut others = siblings_in(view).filter(|other| !known.contains(other));
    others.try_for_each(|other| check_is_gone(mesh, &format!("cell {}", cell.name), other))
}

/// Fails unless the operator has given up that cell, of which `witness` knows.
pub(crate) fn check_is_gone(mesh: &MeshDir, witness: &str, lineage: Lineage) -> Result<()> {
    if exists(&gone_path(mesh, lineage))? {
        Ok(())
    } else {
        Err(lacks_cell(mesh, witness, lineage))
    }
}

/// Those of every cell whose charter the directory has, whether or not the config lists it.
pub(crate) fn chartered_lineages(mesh: &MeshDir) -> Result<BTreeSet<Lineage>> {
    let founded = list(&mesh.path.join(CELLS))?.into_iter().filter(|dir| Cell::is_founded_in(dir));
    Ok(founded.filter_map(|dir| lineage_in(&dir)).collect())
}

pub(crate) fn lineage_in(cell: &Path) -> Option<Lineage> {
    GenesisRules::load(&cell.join(RULES)).ok().map(|rules| rules.lineage())
}

pub(crate) fn founded_lineages(mesh: &MeshDir) -> Result<BTreeSet<Lineage>> {
    let founded = mesh.cells().into_iter().filter(Cell::is_founded);
    founded.map(|cell| Ok(cell.rules()?.lineage())).collect()
}

pub(crate) fn lacks_cell(mesh: &MeshDir, witness: &str, lineage: Lineage) -> anyhow::Error {
    invalid!(
        "this mesh directory is out of date: {witness} knows of a cell with the lineage \
         {lineage:.16}, which it lacks. {HOW_TO_MERGE}. If that cell is gone for good, or a \
         limited key made the record up under release 0.4, you can give it up. To do so, \
         create the empty file {:?}",
        gone_path(mesh, lineage)
    )
}
