//! A retired cell's redirects and tombstones, which the tools read once the cell is gone.

use crate::asking::whereabouts::SignedRows;
use crate::cell::Cell;
use crate::error::unreadable;
use crate::files::document::{exists, list, replace_file};
use crate::records::gone;
use crate::records::mesh_dir::CELLS;
use crate::{MeshDir, invalid};
use anyhow::Result;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use tallyguard_protocol::admin::Review;
use tallyguard_protocol::census::Whereabouts;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::ids::{Route, VolumeId};
use tallyguard_protocol::transfer::FromCell;
use tallyguard_protocol::wire::Format;

pub(crate) const REDIRECTS: &str = "redirects";
/// An empty file in its place, with which the operator says that the cell was lost unretired.
pub(crate) const LOST: &str = "lost";
/// An empty file beside it: a trusted copy of the directory has given the cell up, so it may be stopped.
pub(crate) const GIVEN_UP_ELSEWHERE: &str = "given-up-elsewhere";
const FORMAT: Format = Format::new("saved redirects", 1);

#[derive(Serialize, Deserialize)]
pub(crate) struct Redirects {
    /// From before the rows were read.
    pub review: FromCell<Review>,
    pub rows: SignedRows,
}

impl Redirects {
    pub fn save(&self, cell: &Cell) -> Result<()> {
        replace_file(&cell.dir.join(REDIRECTS), &FORMAT.encode(self), false)
    }

    pub fn load_if_there(cell: &Cell) -> Result<Option<Self>> {
        let path = cell.dir.join(REDIRECTS);
        if !exists(&path)? {
            return Ok(None);
        }
        let bytes = std::fs::read(&path).map_err(|error| unreadable(&path, error))?;
        let saved: Self = FORMAT.decode(&bytes).map_err(|why| invalid!("{path:?}: {why}"))?;
        if !saved.show_the_end_of(cell)? {
            return Err(invalid!("{path:?} is not what cell {} signed at its end", cell.name));
        }
        Ok(Some(saved))
    }

    /// Whether `cell` has signed that it was leaving, and then that it had no live volume.
    pub fn show_the_end_of(&self, cell: &Cell) -> Result<bool> {
        let lineage = cell.rules()?.lineage();
        Ok(self.review.verify(&cell.authority).is_ok_and(|(signer, review)| {
            signer.lineage == lineage
                && FloorLevels::from(&review.view).is_leaving(lineage)
                && self.rows.are_whole(&cell.authority, signer.id(), review.index)
                && self.rows.rows().all(|(_, row)| !matches!(row, Whereabouts::Here { .. }))
        }))
    }
}

/// What the directory still has of the cell on `route`, which the config need not list.
pub(crate) fn former_cell(mesh: &MeshDir, route: Route) -> Result<Option<Cell>> {
    let mut cells = mesh.cell_folders()?;
    Ok(cells.find(|cell| cell.rules().is_ok_and(|rules| rules.lineage().route() == route)))
}

/// The volumes that given-up cells have signed as destroyed. A file that cannot be believed only frees nothing.
pub(crate) fn tombstones(mesh: &MeshDir) -> Result<BTreeSet<VolumeId>> {
    // A host still has such a cell's charter, since an export is copied over the last one.
    let cells = mesh.cell_folders()?;
    let saved = Vec::from_iter(cells.filter_map(|cell| Redirects::load_if_there(&cell).ok()?));
    let rows = saved.iter().flat_map(|it| it.rows.rows());
    Ok(rows.filter(|it| it.1 == Whereabouts::Destroyed).map(|it| it.0).collect())
}

/// The given-up cell on `route` and its rows, if it was retired.
pub(crate) fn of_retired(mesh: &MeshDir, route: Route) -> Result<Option<(Cell, SignedRows)>> {
    let Some(cell) = former_cell(mesh, route)? else { return Ok(None) };
    Ok(Redirects::load_if_there(&cell)?.map(|saved| (cell, saved.rows)))
}

/// What the mesh directory `copy` has on the ends of cells, and this one lacks. Each file's place here
/// comes with its content.
pub(crate) fn only_in(copy: &Path, mesh: &MeshDir) -> Result<Vec<(PathBuf, Vec<u8>)>> {
    let mut lacking = Vec::new();
    for dir in list(&copy.join(CELLS))? {
        for theirs in [REDIRECTS, LOST].map(|file| dir.join(file)) {
            let ours = mesh.path.join(theirs.strip_prefix(copy)?);
            if theirs.is_file() && !exists(&ours)? {
                lacking.push((ours, std::fs::read(&theirs).map_err(|it| unreadable(&theirs, it))?));
            }
        }
    }
    let theirs = MeshDir { path: copy.into(), ..mesh.clone() };
    for (cell, in_copy) in mesh.cells().into_iter().zip(theirs.cells()) {
        let mark = cell.dir.join(GIVEN_UP_ELSEWHERE);
        if cell.is_founded()
            && exists(&in_copy.dir.join(REDIRECTS))?
            && gone::is_given_up(&in_copy)?
            && !exists(&mark)?
        {
            lacking.push((mark, Vec::new()));
        }
    }
    Ok(lacking)
}
