//! The documents of several cells' recoveries, in one directory that goes from holder to holder.
//!
//! Each is signed and recorded by itself. The directory only carries them, and names their cells.

use super::RootDocument;
use crate::cell::Cell;
use crate::files::document::{
    Document, create_dir, exists, is_directory, list, list_documents, sync_parent,
};
use crate::records::directory;
use crate::{MeshDir, invalid};
use anyhow::{Context, Result};
use std::path::{Path, PathBuf};
use tallyguard_protocol::founding::Charter;
use tallyguard_recovery_rules::HolderRecord;

/// A plan and its confirmation share this name, so that a bundle never holds both.
const DOCUMENT: &str = "document.json";

pub struct Bundled {
    /// The operator's name for the cell. No signature covers it.
    pub cell: String,
    pub path: PathBuf,
    pub document: RootDocument,
}

impl Bundled {
    pub fn charter(&self) -> &Charter {
        self.document.charter().expect("only recoveries are loaded")
    }
}

pub fn path(mesh: &MeshDir) -> PathBuf {
    mesh.path.join("bundle")
}

pub fn is_one(path: &Path) -> Result<bool> {
    is_directory(path)
}

/// Checks each document, and that they recover different cells of one mesh.
pub fn load(dir: &Path) -> Result<Vec<Bundled>> {
    let mut items: Vec<Bundled> = Vec::new();
    for place in list(dir)? {
        let path = place.join(DOCUMENT);
        if !is_directory(&place)? || !exists(&path)? {
            continue;
        }
        let cell = place.file_name().unwrap_or_default().to_string_lossy();
        let cell = cell.escape_debug().to_string();
        let document = RootDocument::load(&path).with_context(|| format!("in cell {cell}"))?;
        let Some(charter) = document.charter().filter(|it| it.body.recovery.is_some()) else {
            return Err(invalid!("{path:?} is no part of a recovery, so sign it by itself"));
        };
        for other in &items {
            if other.document.authority() != document.authority() {
                return Err(invalid!("{path:?} and {:?} are of different meshes", other.path));
            } else if other.charter().body.rules == charter.body.rules {
                return Err(invalid!("{path:?} and {:?} recover the same cell", other.path));
            }
        }
        items.push(Bundled { cell, path, document });
    }
    match items.is_empty() {
        true => Err(invalid!("{dir:?} is no bundle; `tallyguard recover --all` makes one")),
        false => Ok(items),
    }
}

/// Copies what holders have added in the bundle to the cell's own files: signatures and refusals.
pub fn take_back(mesh: &MeshDir, cell: &Cell) -> Result<()> {
    let place = place_of(mesh, cell);
    if !exists(&place.join(DOCUMENT))? {
        return Ok(());
    }
    let carried = RootDocument::load(&place.join(DOCUMENT))
        .with_context(|| format!("copy {place:?} back again, or delete it"))?;
    for path in [cell.proposal_path(), cell.confirmation_path()] {
        // A damaged file is the next step's to report, or to replace.
        if let Ok(mut own) = RootDocument::load(&path)
            && own.take_signatures(&carried)
        {
            own.replace(&path)?;
        }
    }
    for path in list_documents(&place)?.into_iter().filter(|it| directory::is_refusal(it)) {
        let name = path.file_name().expect("it was listed");
        HolderRecord::load(&path)?.replace(&cell.dir.join(name))?;
        std::fs::remove_file(&path).with_context(|| format!("cannot remove {path:?}"))?;
    }
    Ok(())
}

/// Makes the cell's part of the bundle a copy of `document`.
pub fn put(mesh: &MeshDir, cell: &Cell, document: &Path) -> Result<()> {
    let place = place_of(mesh, cell);
    create_dir(&place)?;
    RootDocument::load(document)?.replace(&place.join(DOCUMENT))
}

/// Takes the cell out of the bundle, which goes with its last cell. No signature is lost.
pub fn remove(mesh: &MeshDir, cell: &Cell) -> Result<()> {
    let (bundle, place) = (path(mesh), place_of(mesh, cell));
    if !exists(&place)? {
        return Ok(());
    }
    take_back(mesh, cell)?;
    let spent = if list(&bundle)?.len() == 1 { bundle } else { place };
    std::fs::remove_dir_all(&spent).with_context(|| format!("cannot remove {spent:?}"))?;
    sync_parent(&spent)
}

fn place_of(mesh: &MeshDir, cell: &Cell) -> PathBuf {
    path(mesh).join(cell.name.to_string())
}
