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

const DIR: &str = "entering";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct EntryNote {
    names: BTreeSet<String>,
}

impl Document for EntryNote {
    const FORMAT: &'static str = "names being entered";
}

fn path(cell: &Cell, names: &[String]) -> PathBuf {
    cell.dir
        .join(DIR)
        .join(format!("{:.32}.json", Hash::of("tallyguard names being entered", names)))
}

pub(crate) fn note(cell: &Cell, names: &[String]) -> Result<()> {
    exported::check_is_whole(cell.mesh_path())?;
    let path = path(cell, names);
    create_dir(parent(&path))?;
    EntryNote { names: names.iter().cloned().collect() }.replace(&path)
}

pub(crate) fn forget(cell: &Cell, names: &[String]) -> Result<()> {
    let path = path(cell, names);
    match std::fs::remove_file(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.with_context(|| format!("cannot remove {path:?}")),
    }
}

pub(crate) fn without_noted(cell: &Cell, mut names: Vec<String>) -> Result<Vec<String>> {
    if names.is_empty() {
        return Ok(names);
    }
    for path in list_documents(&cell.dir.join(DIR))? {
        match EntryNote::load(&path) {
            Ok(note) => names.retain(|name| !note.names.contains(name)),
            // Its command has just ended.
            Err(_) if !exists(&path)? => {}
            Err(error) => return Err(error),
        }
    }
    Ok(names)
}
