//! The names that this mesh directory has begun to create, and has yet to take. A command that is run
//! again, or beside another here, must use the same tickets for them.

use crate::cell::Cell;
use crate::files::document::{Document, create_dir, list_documents};
use crate::files::file_lock::FileLock;
use crate::records::exported;
use crate::records::register::Register;
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::path::PathBuf;
use tallyguard_protocol::ids::{CellId, Hash};
use tallyguard_protocol::naming::EntryTicket;

const DIR: &str = "entering";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct EntryNote {
    cell: CellId,
    pub ticket: EntryTicket,
    /// Whether the ticket is random. Any directory that is given the same list works out the others.
    pub is_own: bool,
    pub names: Vec<String>,
}

impl Document for EntryNote {
    const FORMAT: &'static str = "names being entered";
}

/// Notes those of the `new` names that need it, and returns what is noted of the whole `list`.
///
/// Only the name `last` gets a ticket of this directory's own. So one entry ends the command, and up to
/// then it can be run again anywhere.
pub(crate) fn begin(
    cell: &Cell,
    list: &BTreeSet<&String>,
    new: &[String],
    last: Option<&String>,
) -> Result<Vec<EntryNote>> {
    let dir = cell.dir.join(DIR);
    if new.is_empty() && list_documents(&dir)?.is_empty() {
        return Ok(Vec::new());
    }
    exported::check_is_whole(cell.mesh_path())?;
    create_dir(&dir)?;
    let (_lock, id, mut notes) = (FileLock::wait_for(&dir)?, cell.charter()?.id(), Vec::new());
    // Another command here may have finished with some meanwhile.
    let mut new = BTreeSet::from_iter(Register::read(cell.mesh_path())?.unlisted(new)?);
    for path in list_documents(&dir)? {
        let mut note = EntryNote::load(&path)?;
        note.names.retain(|name| note.cell == id && list.contains(name));
        note.names.iter().for_each(|name| _ = new.remove(name));
        notes.push(note);
    }
    notes.retain(|note| !note.names.is_empty());
    let (own, rest): (Vec<_>, _) = new.into_iter().cloned().partition(|name| Some(name) == last);
    for (is_own, names) in [(false, rest), (true, own)].into_iter().filter(|it| !it.1.is_empty()) {
        let seed = if is_own { Hash::random() } else { Hash::of("tallyguard new names", list) };
        let note = EntryNote { cell: id, ticket: EntryTicket::new(seed), is_own, names };
        note.replace(&new_path(cell))?;
        notes.push(note);
    }
    Ok(notes)
}

/// For a merge: the notes that `ours` needs to finish what `theirs` began, each with its place.
pub(crate) fn left_by(theirs: &Cell, ours: &Cell) -> Result<Vec<(EntryNote, PathBuf)>> {
    let mut notes = Vec::new();
    for path in list_documents(&theirs.dir.join(DIR))? {
        let mut note = EntryNote::load(&path)?;
        let [here, there] = [ours, theirs].map(|cell| {
            anyhow::Ok(BTreeSet::from_iter(
                Register::read(cell.mesh_path())?.unlisted(&note.names)?,
            ))
        });
        note.names = here?.difference(&there?).map(|&name| name.clone()).collect();
        notes.extend((!note.names.is_empty()).then(|| (note, new_path(ours))));
    }
    Ok(notes)
}

/// For a merge: the names that `ours` has begun, and `theirs` has finished.
pub(crate) fn ended_by(theirs: &Cell, ours: &Cell) -> Result<Vec<String>> {
    let begun = |cell: &Cell| {
        let mut names = BTreeSet::new();
        for path in list_documents(&cell.dir.join(DIR))? {
            names.extend(EntryNote::load(&path)?.names);
        }
        anyhow::Ok(names)
    };
    let names = Vec::from_iter(&begun(ours)? - &begun(theirs)?);
    let unlisted = BTreeSet::from_iter(Register::read(theirs.mesh_path())?.unlisted(&names)?);
    Ok(names.iter().filter(|name| !unlisted.contains(name)).cloned().collect())
}

fn new_path(cell: &Cell) -> PathBuf {
    cell.dir.join(DIR).join(format!("{:.32}.json", Hash::random()))
}

/// Call once a command has done all its work for the names in `list`.
pub(crate) fn end(cell: &Cell, list: &BTreeSet<&String>) -> Result<()> {
    let dir = cell.dir.join(DIR);
    if list_documents(&dir)?.is_empty() {
        return Ok(());
    }
    let _lock = FileLock::wait_for(&dir)?;
    for path in list_documents(&dir)? {
        let mut note = EntryNote::load(&path)?;
        let ended = note.names.extract_if(.., |name| list.contains(&*name)).count();
        if note.names.is_empty() {
            std::fs::remove_file(&path).with_context(|| format!("cannot remove {path:?}"))?;
        } else if ended > 0 {
            note.replace(&path)?;
        }
    }
    Ok(())
}
