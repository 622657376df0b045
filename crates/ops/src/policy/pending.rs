//! Floors and revocations are in the mesh directory before any node is asked, so that a recovery
//! has them however the command ends.

use crate::cell::Cell;
use crate::files::document::{Document, create_dir, exists, sync_parent};
use crate::files::file_lock::FileLock;
use crate::policy::order_checks::NotSent;
use crate::records::floor_records;
use crate::records::receipts::Receipts;
use anyhow::{Context, Result};
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::order::{Action, Order, OrderRefused};

/// Runs `give`, which gives `cell` the order. If that is a floor, only a refusal takes it out of the
/// mesh directory again. A withdrawal never does.
pub(crate) fn around<T>(
    cell: &Cell,
    action: &Action,
    give: impl FnOnce() -> Result<T>,
) -> Result<T> {
    match PendingFloor::write(cell, action)? {
        Some(pending) => give()
            .map_err(|error| pending.settle(error))
            .inspect_err(|_| floor_records::copy_for_clients(cell.mesh_path())),
        None => give(),
    }
}

/// The same for an order that was signed elsewhere. One whose number is known here to be used only
/// asks what became of it, and makes nothing pending.
pub(crate) fn around_signed<T>(
    cell: &Cell,
    order: &Order,
    give: impl FnOnce() -> Result<T>,
) -> Result<T> {
    match floor_records::file_for(cell, &order.action) {
        Some((_, path)) if Receipts::of(cell).show_as_used(order)? && !exists(&path)? => give()
            .context(
                "the order's number is used, so it is NOT pending in this directory. If you still \
                 want its effect, give a new order",
            ),
        _ => around(cell, &order.action, give),
    }
}

/// Runs `give`, which gives every cell the order, with the note of that on file from the start. It
/// takes the note out again only if `give` says that they all refused.
pub(crate) fn around_every_cell<T>(
    mesh: &Path,
    action: &Action,
    give: impl FnOnce() -> Vec<Result<T>>,
) -> Result<Vec<Result<T>>> {
    let file = floor_records::file_in(&mesh.join(floor_records::EVERY_CELL), action);
    let note = file.map(|(floor, path)| PendingFloor::put(&floor, path, || Ok(()))).transpose()?;
    let outcomes = give();
    if outcomes.iter().all(|outcome| outcome.as_ref().is_err_and(is_a_refusal)) {
        note.map(|note| note.take_back()).transpose()?;
    }
    Ok(outcomes)
}

fn is_a_refusal(error: &anyhow::Error) -> bool {
    error.is::<OrderRefused>() || error.is::<NotSent>()
}

struct PendingFloor {
    path: PathBuf,
    /// The file, unless it was there before. Each command replaces it, so while it is still this
    /// one no other relies on it.
    created: Option<File>,
}

impl PendingFloor {
    fn write(cell: &Cell, action: &Action) -> Result<Option<Self>> {
        let Some((floor, path)) = floor_records::file_for(cell, action) else { return Ok(None) };
        Self::put(&floor, path, || floor_records::record(cell, &floor)).map(Some)
    }

    fn put(
        floor: &FloorLevels,
        path: PathBuf,
        record: impl FnOnce() -> Result<()>,
    ) -> Result<Self> {
        let _lock = lock_dir_of(&path)?;
        let is_new = !exists(&path)?;
        record()?;
        floor.replace(&path)?;
        let created = is_new.then(|| File::open(&path)).transpose();
        let created = created.with_context(|| format!("cannot read {path:?}"))?;
        Ok(Self { path, created })
    }

    /// Adds to the order's `error` what is left of it.
    fn settle(self, error: anyhow::Error) -> anyhow::Error {
        let path = &self.path;
        if !is_a_refusal(&error) {
            return error.context(format!(
                "the order is only pending in this directory, in {path:?}. It holds once this \
                 command succeeds, or a recovery that was planned here is confirmed"
            ));
        }
        match self.take_back() {
            Ok(true) => error,
            Ok(false) => error.context(format!(
                "another command has left it pending or recorded it, so a recovery or a new cell \
                 will have it; if that was a mistake, delete {path:?}"
            )),
            Err(kept) => {
                error.context(format!("it is still pending, so delete {path:?} ({kept:#})"))
            }
        }
    }

    fn take_back(&self) -> Result<bool> {
        let Some(created) = &self.created else { return Ok(false) };
        let _lock = lock_dir_of(&self.path)?;
        let is_ours = fs::metadata(&self.path)?.ino() == created.metadata()?.ino();
        if is_ours {
            fs::remove_file(&self.path)?;
            sync_parent(&self.path)?;
        }
        Ok(is_ours)
    }
}

fn lock_dir_of(floor: &Path) -> Result<FileLock> {
    let dir = floor.parent().expect("a floor's file is in a directory");
    create_dir(dir)?;
    let locked = File::open(dir).and_then(|dir| dir.lock().map(|()| FileLock(dir)));
    locked.with_context(|| format!("cannot lock {dir:?}"))
}
