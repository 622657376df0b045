//! The tickets of the commands here that create names with no request id, and have yet to finish.
//!
//! A command locks its notes while it runs. So the next one with the same name either finds a note
//! that was left by a failure, and goes on with its ticket, or waits and finds none.

use crate::files::document::{Document, create_dir, exists, list_documents, parent, sync_dir};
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
use std::path::{Path, PathBuf};
use std::time::Duration;
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::naming::EntryTicket;

const DIR: &str = "entering";

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct EntryNote {
    ticket: EntryTicket,
    names: Vec<String>,
    /// Of its lock file. A copy or a restored backup must not pass for the same command.
    #[serde(default)]
    stamp: Option<LockStamp>,
    /// Where its command may have left manifests. One that writes elsewhere would be a second owner.
    #[serde(default)]
    out: Option<Hash>,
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

/// A file's inode and change time. Inodes are reused, but no copy can be given a change time.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct LockStamp(u64, i64, i64);

impl LockStamp {
    fn of(file: &File) -> Result<Self> {
        let found = file.metadata()?;
        Ok(Self(found.ino(), found.ctime(), found.ctime_nsec()))
    }
}

struct HeldNote {
    path: PathBuf,
    note: EntryNote,
    lock: FileLock,
    /// Whether this command goes on with its ticket.
    is_ours: bool,
}

/// The notes that have some of a command's names. No other command can use or change them.
#[derive(Default)]
pub(crate) struct HeldNotes(Vec<HeldNote>);

impl HeldNotes {
    /// Returns the ticket of each of `names`, which is on disk by then. `check` is told first which of
    /// them this command has begun before, and no command here finishes meanwhile. `out` stands for
    /// the place of its manifests.
    pub fn begin<'a>(
        mesh: &MeshDir,
        (names, out): (&BTreeSet<&'a String>, Hash),
        check: impl FnOnce(&BTreeSet<&'a String>) -> Result<()>,
        timeout: Duration,
    ) -> Result<(Self, BTreeMap<&'a String, EntryTicket>)> {
        let (mut held, _folder) = Self::wait_for(mesh, names, timeout)?;
        let (mut begun, mut tickets) = (BTreeSet::new(), BTreeMap::new());
        for HeldNote { note, lock, is_ours, .. } in &mut held.0 {
            *is_ours =
                note.stamp == Some(LockStamp::of(&lock.0)?) && note.out.is_none_or(|it| it == out);
            let listed = note.names.iter().filter_map(|name| names.get(name).copied());
            if *is_ours {
                tickets.extend(listed.map(|name| (name, note.ticket)));
            } else if note.stamp.is_none() {
                // Release 0.6 shared its tickets between directories, so these names get a new one.
                begun.extend(listed);
            }
        }
        begun.extend(tickets.keys());
        check(&begun)?;
        let fresh = Vec::from_iter(names.iter().copied().filter(|it| !tickets.contains_key(it)));
        if !fresh.is_empty() {
            let path = mesh.path.join(DIR).join(format!("{:.32}.json", Hash::random()));
            let lock = try_lock(&path)?.context("a new note is locked")?;
            let note = EntryNote {
                ticket: EntryTicket::new(Hash::random()),
                names: fresh.iter().copied().cloned().collect(),
                stamp: Some(LockStamp::of(&lock.0)?),
                out: None,
                _cell: IgnoredAny,
                _is_own: IgnoredAny,
            };
            note.create(&path)?;
            tickets.extend(fresh.into_iter().map(|name| (name, note.ticket)));
            held.0.push(HeldNote { path, note, lock, is_ours: true });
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
                let lock = try_lock(&path)?.ok_or_else(|| {
                    unavailable!(
                        "another command in this mesh directory is still creating {name:?}"
                    )
                })?;
                held.0.push(HeldNote { path, note, lock, is_ours: false });
            }
            Ok((held, lock))
        })
    }

    /// From now on only a command with the same `out` can go on with `names`, and only if this one
    /// began them.
    pub fn narrow_to(self, mesh: &MeshDir, names: &BTreeSet<&String>, out: Hash) -> Result<Self> {
        let (ours, others): (Vec<_>, _) = self.0.into_iter().partition(|it| it.is_ours);
        Self(others).end(mesh, names)?;
        for HeldNote { path, note, .. } in &ours {
            // Only on disk, so that `end` leaves the note's other names as they were.
            EntryNote { out: Some(out), ..note.clone() }.replace(path)?;
        }
        Ok(Self(ours))
    }

    /// From now on no command here can go on with `names`, even after a power cut.
    pub fn end(mut self, mesh: &MeshDir, names: &BTreeSet<&String>) -> Result<()> {
        if self.0.is_empty() {
            return Ok(());
        }
        let lock = FileLock::wait_for(&mesh.path.join(DIR))?;
        for HeldNote { path, note, .. } in &mut self.0 {
            note.names.retain(|name| !names.contains(name));
            match note.names.is_empty() {
                true => [path.clone(), lock_file_of(path)].iter().try_for_each(|path| {
                    fs::remove_file(path).with_context(|| format!("cannot remove {path:?}"))
                })?,
                false => note.replace(path)?,
            }
        }
        drop(lock);
        BTreeSet::from_iter(self.0.iter().map(|it| parent(&it.path)))
            .into_iter()
            .try_for_each(sync_dir)
    }
}

/// An empty file that stays as it is while its `note` is replaced.
fn lock_file_of(note: &Path) -> PathBuf {
    note.with_extension("lock")
}

/// None if another command has the `note`. The caller has the lock on the folder.
fn try_lock(note: &Path) -> Result<Option<FileLock>> {
    let path = lock_file_of(note);
    let file = if exists(&path)? { File::open(&path) } else { File::create_new(&path) };
    let file = file.with_context(|| format!("cannot open {path:?}"))?;
    match file.try_lock() {
        Ok(()) => Ok(Some(FileLock(file))),
        Err(TryLockError::WouldBlock) => Ok(None),
        Err(why) => Err(why).with_context(|| format!("cannot lock {path:?}")),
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
