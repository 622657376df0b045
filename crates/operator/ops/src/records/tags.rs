//! The signed orders that tagged a cell's identities, so that a name leads to its cell with no search.
//!
//! They are only a cache: the cell shows its own to whoever asks.

use crate::cell::Cell;
use crate::files::document::{Document, exists, is_directory, list};
use crate::invalid;
use anyhow::Result;
use std::path::{Path, PathBuf};
use tallyguard_protocol::ids::CellId;
use tallyguard_protocol::naming::Tag;
use tallyguard_protocol::order::SignedOrder;

const PREFIX: &str = "tag";

fn path(cell: &Cell, tag: Tag) -> PathBuf {
    cell.dir.join(format!("{PREFIX}{tag}.json"))
}

/// Keeps a verified `order` that `cell` has taken.
pub(crate) fn keep(cell: &Cell, order: &SignedOrder) -> Result<()> {
    match Tag::given_by(order.unverified()).map(|tag| path(cell, tag)) {
        Some(path) if !exists(&path)? => order.replace(&path),
        _ => Ok(()),
    }
}

/// The identity of `cell` that is known here to have had this tag.
pub(crate) fn identity_with(cell: &Cell, tag: Tag) -> Result<Option<CellId>> {
    let path = path(cell, tag);
    let Some(signed) = SignedOrder::load_if_there(&path)? else { return Ok(None) };
    match signed.verify(&cell.authority) {
        Ok(order) if Tag::given_by(order) == Some(tag) => Ok(Some(order.cell)),
        _ => Err(invalid!("{path:?} is not the order that it is named after; delete it")),
    }
}

pub(crate) fn has_had_one(cell: &Cell) -> Result<bool> {
    Ok(!cell.documents(&format!("{PREFIX}@"))?.is_empty())
}

/// Whether the mesh directory at `mesh` has any cell's tag.
pub(crate) fn are_in(mesh: &Path) -> Result<bool> {
    let is_a_tag = |path: &PathBuf| {
        path.file_name()
            .is_some_and(|name| name.to_string_lossy().starts_with(&format!("{PREFIX}@")))
    };
    for dir in list(&mesh.join("cells"))? {
        if is_directory(&dir)? && list(&dir)?.iter().any(is_a_tag) {
            return Ok(true);
        }
    }
    Ok(false)
}
