//! The `gone-` files, with which the operator gives cells up.

use crate::MeshDir;
use crate::cell::Cell;
use crate::files::document::{exists, list};
use anyhow::Result;
use std::path::{Path, PathBuf};
use tallyguard_protocol::ids::{Lineage, Route};

const GONE: &str = "gone-";
/// The folder in a given-up cell's directory for its documents. Only their generations still count.
pub(crate) const SET_ASIDE: &str = "given-up";

/// The operator makes this file to say that the cell of that lineage will never serve again.
pub(crate) fn gone_path(mesh: &MeshDir, lineage: Lineage) -> PathBuf {
    path_in(&mesh.path, lineage)
}

fn path_in(mesh: &Path, lineage: Lineage) -> PathBuf {
    mesh.join(format!("{GONE}{}", short(lineage)))
}

/// A cell that still has its charter is in use, in spite of any such file.
pub(crate) fn is_given_up(cell: &Cell) -> Result<bool> {
    Ok(!cell.is_founded() && exists(&path_in(cell.mesh_path(), cell.rules()?.lineage()))?)
}

/// A file's name may be all that is left of a cell, so zeros stand for the digits that it lacks.
pub(crate) fn in_gone_files(mesh: &MeshDir) -> Result<Vec<Lineage>> {
    let named = |path: PathBuf| {
        let digits = path.file_name()?.to_str()?.strip_prefix(GONE)?;
        let lineage = format!("{digits:0<64}").parse().ok()?;
        (short(lineage) == digits).then_some(lineage)
    };
    Ok(list(&mesh.path)?.into_iter().filter_map(named).collect())
}

/// The cells that have a `gone-` file, and are not in use here in spite of it.
pub(crate) fn given_up(mesh: &MeshDir) -> Result<Vec<Route>> {
    let routes = in_gone_files(mesh)?.into_iter().map(|lineage| lineage.route());
    Ok(routes.filter(|&route| !mesh.cell_on(route).is_ok_and(|cell| cell.is_founded())).collect())
}

/// As much of a lineage as a `gone-` file's name has.
pub(crate) fn short(lineage: Lineage) -> String {
    format!("{lineage:.16}")
}
