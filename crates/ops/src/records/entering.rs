//! The names whose entries this mesh directory has sent, and that its register may still lack. They tell
//! a command that is run again from another directory's claim to the same name.

use crate::cell::Cell;
use crate::files::document::{Document, create_dir, exists, list_documents, parent};
use crate::records::exported;
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::PathBuf;
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::naming::VolumeEntry;
use tallyguard_protocol::signed::Statement;

const DIR: &str = "entering";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct EntryNote {
    pub entry: Hash,
    pub names: Vec<String>,
}

impl Document for EntryNote {
    const FORMAT: &'static str = "names being entered";
}

fn path(cell: &Cell, entry: Hash) -> PathBuf {
    cell.dir.join(DIR).join(format!("{entry:.32}.json"))
}

pub(crate) fn note(cell: &Cell, entry: &VolumeEntry) -> Result<()> {
    exported::check_is_whole(cell.mesh_path())?;
    let note = EntryNote { entry: entry.hash(), names: entry.names.clone() };
    let path = path(cell, note.entry);
    create_dir(parent(&path))?;
    note.replace(&path)
}

pub(crate) fn notes(cell: &Cell) -> Result<Vec<EntryNote>> {
    let mut notes = Vec::new();
    for path in list_documents(&cell.dir.join(DIR))? {
        match EntryNote::load(&path) {
            // Its command has just ended.
            Err(_) if !exists(&path)? => {}
            note => notes.push(note?),
        }
    }
    Ok(notes)
}

/// Removes each note that has only `registered` names.
pub(crate) fn forget(cell: &Cell, registered: &[String]) -> Result<()> {
    let registered = BTreeSet::from_iter(registered.iter().cloned());
    for note in
        notes(cell)?.iter().filter(|note| note.names.iter().all(|it| registered.contains(it)))
    {
        let path = path(cell, note.entry);
        match std::fs::remove_file(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            removed => removed.with_context(|| format!("cannot remove {path:?}"))?,
        }
    }
    Ok(())
}
