//! What a rollout keeps in the mesh directory.
//!
//! A cell's view does not show which image a node runs, so a note says which launch a hook started.
//! It counts only while that very launch runs.

use crate::cell::Cell;
use crate::files::config::Name;
use crate::files::document::{create_dir, exists, read_text, replace_file};
use crate::files::file_lock::FileLock;
use crate::waiting::retry;
use crate::{MeshDir, unavailable};
use anyhow::{Context, Result};
use std::fs::{File, TryLockError};
use std::path::PathBuf;
use std::time::Duration;
use tallyguard_daemon::logging::say;
use tallyguard_protocol::ids::{MemberId, SeatId};

const FOLDER: &str = "rollouts";

#[derive(Clone, Copy)]
pub(super) enum SeatPart {
    Node,
    Keeper,
}

pub(super) struct RolloutNotes<'a> {
    folder: PathBuf,
    cell: &'a Name,
}

impl<'a> RolloutNotes<'a> {
    pub fn of(mesh: &MeshDir, rollout: &Name, cell: &'a Cell) -> Self {
        Self { folder: mesh.path.join(FOLDER).join(&**rollout), cell: &cell.name }
    }

    /// The hook may install another image than the seat's keeper runs.
    pub fn begin(&self, seat: SeatId) -> Result<()> {
        create_dir(&self.folder)?;
        replace_file(&self.path_of(seat, SeatPart::Keeper), &[], false)?;
        replace_file(&self.path(seat, "begun"), &[], false)
    }

    pub fn has_begun(&self, seat: SeatId) -> Result<bool> {
        exists(&self.path(seat, "begun"))
    }

    pub fn record(&self, seat: SeatId, part: SeatPart, launch: MemberId) -> Result<()> {
        replace_file(&self.path_of(seat, part), format!("{launch}\n").as_bytes(), false)
    }

    pub fn launch(&self, seat: SeatId, part: SeatPart) -> Result<Option<MemberId>> {
        let path = self.path_of(seat, part);
        Ok(if exists(&path)? { read_text(&path)?.trim().parse().ok() } else { None })
    }

    fn path_of(&self, seat: SeatId, part: SeatPart) -> PathBuf {
        match part {
            SeatPart::Node => self.path(seat, "done"),
            SeatPart::Keeper => self.path(seat, "keeper"),
        }
    }

    fn path(&self, seat: SeatId, extension: &str) -> PathBuf {
        self.folder.join(format!("{}-{seat}.{extension}", self.cell))
    }
}

/// Keeps every other rollout away from `cell`, whatever its name, and waits for any earlier hook.
pub(super) fn lock_cell(mesh: &MeshDir, cell: &Cell, timeout: Duration) -> Result<FileLock> {
    let held = lock(mesh, cell, "lock", timeout)?;
    lock(mesh, cell, "hook", timeout).map(|_| held)
}

/// Gives `hook` a lock that its processes share. One that fails may have left a command running, so
/// then the lock lasts until they have all gone.
pub(super) fn with_hooks_lock(
    mesh: &MeshDir,
    cell: &Cell,
    hook: impl FnOnce(&File) -> Result<()>,
) -> Result<()> {
    let held = lock(mesh, cell, "hook", Duration::ZERO)?;
    hook(&held.0).inspect_err(|_| std::mem::forget(held))
}

fn lock(mesh: &MeshDir, cell: &Cell, extension: &str, timeout: Duration) -> Result<FileLock> {
    let folder = mesh.path.join(FOLDER);
    create_dir(&folder)?;
    let path = folder.join(format!(".{}.{extension}", cell.name));
    let file = File::options().read(true).append(true).create(true).open(&path);
    let (file, mut has_said) = (file.with_context(|| format!("cannot open {path:?}"))?, false);
    retry(timeout, || match file.try_lock() {
        Err(TryLockError::WouldBlock) => {
            let why = format!("another rollout, or a hook of one that was stopped, holds {path:?}");
            if !std::mem::replace(&mut has_said, true) {
                say(format_args!("cell {} waits: {why}", cell.name));
            }
            Err(unavailable!("{why}; let it finish, or find it with `fuser` and end it"))
        }
        locked => locked.with_context(|| format!("cannot lock {path:?}")),
    })?;
    Ok(FileLock(file))
}
