//! The generations that a mesh has used. Hosts date their exports by them, so none may come again.

use crate::MeshDir;
use crate::cell::Cell;
use crate::files::document::list_documents;
use crate::records::gone::SET_ASIDE;
use anyhow::Result;
use std::path::{Path, PathBuf};

/// The highest of any cell that has a folder here, whether it is in use or has been given up.
pub(crate) fn highest_ever(mesh: &MeshDir) -> Result<u16> {
    let of_cell = |cell: Cell| {
        let current = cell.verified_charter().map(|it| it.generation());
        let current = current.unwrap_or_else(|_| highest_in(&cell, &cell.dir));
        current.max(highest_in(&cell, &cell.dir.join(SET_ASIDE)))
    };
    Ok(mesh.cell_folders()?.map(of_cell).fold(0, u16::max))
}

/// It skips what it cannot read, since one cell's damaged files must not keep another closed.
fn highest_in(cell: &Cell, dir: &Path) -> u16 {
    let is_a_charter = |path: &PathBuf| {
        path.file_name().is_some_and(|it| it.to_string_lossy().starts_with("charter"))
    };
    let paths = list_documents(dir).unwrap_or_default().into_iter().filter(is_a_charter);
    paths.filter_map(|it| cell.load_charter(&it).ok()).map(|it| it.generation()).fold(0, u16::max)
}
