//! The cells that a mesh has and that this copy of its directory cannot speak to.
//!
//! A command that is meant for every cell must not pass over one in silence.

use crate::asking::latest;
use crate::asking::leader::Leader;
use crate::asking::standing::CellStanding;
use crate::cell::Cell;
use crate::files::document::{exists, is_directory, list};
pub(crate) use crate::records::gone::{given_up, gone_path, in_gone_files, short};
use crate::records::known_cells::lineage_in;
pub(crate) use crate::records::known_cells::{
    HOW_TO_MERGE, check_is_gone, check_siblings, founded_lineages, lacks_cell, siblings_in,
};
use crate::records::mesh_dir::{CELLS, CONFIG, has_throwaway_keys};
use crate::records::register::Register;
use crate::records::{enrolment, tags};
use crate::waiting::in_parallel;
use crate::{MeshDir, invalid};
use anyhow::Result;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tallyguard_protocol::admin::Review;
use tallyguard_protocol::ids::Lineage;

/// The cell of that name, or else all of them. Each must then sign that it knows of no other.
pub fn every_cell(mesh: &MeshDir, only: Option<&str>, timeout: Duration) -> Result<Vec<Cell>> {
    if only.is_none() {
        let ask = |cell: &Cell| Leader::of(cell.clone(), timeout)?.review().map(Some);
        check_against(mesh, mesh.cells(), founded_lineages(mesh)?, ask)?;
    }
    mesh.founded_cells(only)
}

/// For a command that must work while a cell is down. See [`CellStanding::unless_down`].
pub fn review_unless_down(cell: &Cell, timeout: Duration) -> Result<Option<Review>> {
    CellStanding::of(cell, timeout)?.unless_down()
}

/// Fails if a charter, or what a cell has signed, shows a cell that cannot be used from here. It
/// passes over a cell that is down.
pub(crate) fn check_lacks_no_cell(mesh: &MeshDir, timeout: Duration) -> Result<()> {
    let ask = |cell: &Cell| review_unless_down(cell, timeout);
    check_against(mesh, mesh.cells(), founded_lineages(mesh)?, ask)
}

/// The same, while `new` is being founded.
pub(crate) fn check_lacks_no_cell_but(mesh: &MeshDir, new: &Cell, timeout: Duration) -> Result<()> {
    let mut known = founded_lineages(mesh)?;
    known.insert(new.rules()?.lineage());
    let others = mesh.cells().into_iter().filter(|it| it.name != new.name).collect();
    check_against(mesh, others, known, |cell| review_unless_down(cell, timeout))
}

/// The same, by what some cells have signed already.
pub(crate) fn check_lacks_none_that_these_know(
    mesh: &MeshDir,
    reviews: &[(Cell, Review)],
) -> Result<()> {
    check_against(mesh, mesh.cells(), founded_lineages(mesh)?, |cell| {
        Ok(reviews.iter().find(|(it, _)| it.name == cell.name).map(|(_, review)| review.clone()))
    })
}

fn check_against(
    mesh: &MeshDir,
    cells: Vec<Cell>,
    known: BTreeSet<Lineage>,
    ask: impl Fn(&Cell) -> Result<Option<Review>> + Sync,
) -> Result<()> {
    check_config_lacks_no_cell(mesh)?;
    let check = |cell: Cell| {
        if !cell.is_founded() {
            return check_is_not_serving(&cell, &known);
        }
        ask(&cell)?.map_or(Ok(()), |review| check_siblings(mesh, &cell, &review.view, &known))
    };
    in_parallel(cells, check).into_iter().collect()
}

/// The lineages whose rules the directory has, and whose cells are neither founded here nor drafts.
pub(crate) fn former_birthplaces(mesh: &MeshDir) -> Result<Vec<Lineage>> {
    let mut former = Vec::new();
    for lineage in mesh.birthplaces()?.into_keys() {
        let is_former = match mesh.cell_on(lineage.route()) {
            Err(_) => true,
            Ok(cell) if cell.is_founded() => false,
            // A given-up cell that the config still lists looks like a draft, but for these.
            Ok(_) => {
                exists(&gone_path(mesh, lineage))?
                    || Register::read(&mesh.path)?.count(|it| it.home.born_in == lineage)? > 0
            }
        };
        former.extend(is_former.then_some(lineage));
    }
    Ok(former)
}

/// Whether the directory shows that a name could have more than one birthplace.
pub(crate) fn has_had_several_cells(mesh: &MeshDir) -> Result<bool> {
    Ok(mesh.birthplaces()?.len() > 1 || !in_gone_files(mesh)?.is_empty())
}

/// Whether a cell has been given up, or is missing from the config.
pub(crate) fn has_lost_a_cell(mesh: &MeshDir) -> Result<bool> {
    Ok(!in_gone_files(mesh)?.is_empty() || !former_birthplaces(mesh)?.is_empty())
}

/// Whether new names must bear a tag. A `dev` mesh has one directory, so it needs none until it has some.
pub fn needs_tags(mesh: &MeshDir) -> Result<bool> {
    let (cells, mut in_use) = (mesh.cells(), 0);
    if tags::are_in(&mesh.path)? {
        return Ok(true);
    }
    if has_throwaway_keys(&mesh.path) {
        return Ok(false);
    }
    for cell in cells.iter().filter(|cell| cells.len() > 1 && cell.is_founded()) {
        in_use += usize::from(enrolment::lacking(&mesh.path, cell)? == 0);
    }
    Ok(in_use > 1 || has_lost_a_cell(mesh)?)
}

/// Whether the next charter of `cell` must keep it from creating a volume at a first boot.
pub(crate) fn is_one_of_several(mesh: &MeshDir, cell: &Cell) -> Result<bool> {
    let is_another = |other: &Cell| other.name != cell.name && other.is_founded();
    Ok(needs_tags(mesh)?
        || (!has_throwaway_keys(&mesh.path) && mesh.cells().iter().any(is_another)))
}

fn check_config_lacks_no_cell(mesh: &MeshDir) -> Result<()> {
    let listed: Vec<PathBuf> = mesh.cells().into_iter().map(|cell| cell.dir).collect();
    // Publishing deletes no file, so machines keep the charter of a given-up cell.
    let is_given_up = |dir: &Path| lineage_in(dir).is_some_and(|it| gone_path(mesh, it).exists());
    for dir in list(&mesh.path.join(CELLS))? {
        if !listed.contains(&dir)
            && is_directory(&dir)?
            && Cell::is_founded_in(&dir)
            && !is_given_up(&dir)
        {
            return Err(invalid!(
                "{dir:?} holds the charter of a cell that {CONFIG} lacks; add its [[cell]], or \
                 if the cell is gone for good, delete all there but its rules.json and floors"
            ));
        }
    }
    Ok(())
}

fn check_is_not_serving(cell: &Cell, known: &BTreeSet<Lineage>) -> Result<()> {
    let serves = latest::answers(cell).iter().any(|it| !known.contains(&it.signer.lineage));
    // Another command may have founded it meanwhile, and writes the charter before the cell answers.
    if serves && !cell.is_founded() {
        return Err(invalid!(
            "this mesh directory is out of date: cell {} serves, and there is no {:?}. {HOW_TO_MERGE}",
            cell.name,
            cell.charter_path()
        ));
    }
    Ok(())
}
