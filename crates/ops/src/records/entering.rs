//! The tickets of the commands here that create names with no request id, and have yet to finish.
//!
//! A command locks its notes while it runs. So the next one with the same name either finds a note
//! that was left by a failure, and goes on with its ticket, or waits and finds none.

use crate::files::document::{Document, create_dir, list_documents, parent, sync_dir};
use crate::files::file_lock::FileLock;
use crate::records::exported;
use crate::waiting::retry;
use crate::{MeshDir, unavailable};
use anyhow::{Context, Result};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, TryLockError};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::naming::EntryTicket;

const DIR: &str = "entering";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct EntryNote {
    ticket: EntryTicket,
    names: Vec<String>,
    /// The inode of its folder. A copy of the mesh directory must not pass for the same command.
    #[serde(default)]
    folder: Option<u64>,
    /// Version 1 has these two.
    #[serde(default, skip_serializing, rename = "cell")]
    _cell: IgnoredAny,
    #[serde(default, skip_serializing, rename = "is_own")]
    _is_own: IgnoredAny,
}

impl Document for EntryNote {
    const FORMAT: &'static str = "names being entered";
    const VERSION: u32 = 2;
}

/// The notes that have some of a command's names. No other command can use or change them.
#[derive(Default)]
pub(crate) struct HeldNotes(Vec<(PathBuf, EntryNote, FileLock)>);

impl HeldNotes {
    /// Returns the ticket of each of `names`, which is on disk by then. `check` is told first which of
    /// them an unfinished command has begun, and no command here finishes meanwhile.
    pub fn begin<'a>(
        mesh: &MeshDir,
        names: &BTreeSet<&'a String>,
        check: impl FnOnce(&BTreeMap<&'a String, EntryTicket>) -> Result<()>,
        timeout: Duration,
    ) -> Result<(Self, BTreeMap<&'a String, EntryTicket>)> {
        let (mut held, lock) = Self::wait_for(mesh, names, timeout)?;
        let (folder, mut tickets) = (Some(lock.0.metadata()?.ino()), BTreeMap::new());
        for (_, note, _) in held.0.iter().filter(|it| it.1.folder.or(folder) == folder) {
            let ours = note.names.iter().filter_map(|name| names.get(name));
            tickets.extend(ours.map(|&name| (name, note.ticket)));
        }
        check(&tickets)?;
        let fresh = Vec::from_iter(names.iter().copied().filter(|it| !tickets.contains_key(it)));
        if !fresh.is_empty() {
            let (ticket, ignored) = (EntryTicket::new(Hash::random()), IgnoredAny);
            let names = fresh.iter().copied().cloned().collect();
            let note = EntryNote { ticket, names, folder, _cell: ignored, _is_own: ignored };
            let path = mesh.path.join(DIR).join(format!("{:.32}.json", Hash::random()));
            note.create(&path)?;
            held.0.push((path.clone(), note, FileLock::wait_for(&path)?));
            tickets.extend(fresh.into_iter().map(|name| (name, ticket)));
        }
        Ok((held, tickets))
    }

    /// For a command that began none of `names`.
    pub fn of(mesh: &MeshDir, names: &BTreeSet<&String>, timeout: Duration) -> Result<Self> {
        match paths(mesh)?.is_empty() {
            true => Ok(Self::default()),
            false => Ok(Self::wait_for(mesh, names, timeout)?.0),
        }
    }

    /// Also returns the lock on the folder.
    fn wait_for(
        mesh: &MeshDir,
        names: &BTreeSet<&String>,
        timeout: Duration,
    ) -> Result<(Self, FileLock)> {
        exported::check_is_whole(&mesh.path)?;
        let dir = mesh.path.join(DIR);
        create_dir(&dir)?;
        retry(timeout, || {
            let (lock, mut held) = (FileLock::wait_for(&dir)?, Self::default());
            for path in paths(mesh)? {
                let note = EntryNote::load(&path)?;
                let Some(name) = note.names.iter().find(|name| names.contains(name)) else {
                    continue;
                };
                let file = File::open(&path).with_context(|| format!("cannot open {path:?}"))?;
                match file.try_lock() {
                    Err(TryLockError::WouldBlock) => {
                        return Err(unavailable!(
                            "another command in this mesh directory is still creating {name:?}"
                        ));
                    }
                    locked => locked.with_context(|| format!("cannot lock {path:?}"))?,
                }
                held.0.push((path, note, FileLock(file)));
            }
            Ok((held, lock))
        })
    }

    /// From now on no command here can go on with `names`, even after a power cut.
    pub fn end(mut self, mesh: &MeshDir, names: &BTreeSet<&String>) -> Result<()> {
        if self.0.is_empty() {
            return Ok(());
        }
        let lock = FileLock::wait_for(&mesh.path.join(DIR))?;
        for (path, note, _) in &mut self.0 {
            note.names.retain(|name| !names.contains(name));
            match note.names.is_empty() {
                true => {
                    fs::remove_file(&path).with_context(|| format!("cannot remove {path:?}"))?
                }
                false => note.replace(path)?,
            }
        }
        drop(lock);
        BTreeSet::from_iter(self.0.iter().map(|it| parent(&it.0)))
            .into_iter()
            .try_for_each(sync_dir)
    }
}

/// Release 0.6 kept its notes in each cell's folder.
fn paths(mesh: &MeshDir) -> Result<Vec<PathBuf>> {
    let mut paths = list_documents(&mesh.path.join(DIR))?;
    for cell in mesh.cells() {
        paths.extend(list_documents(&cell.dir.join(DIR))?);
    }
    Ok(paths)
}
