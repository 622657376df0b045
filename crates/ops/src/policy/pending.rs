//! Floors and revocations are in the mesh directory before any node is asked, so that a recovery
//! has them however the command ends.

use crate::cell::Cell;
use crate::files::document::{Document, exists, sync_parent};
use crate::policy::order_checks::NotSent;
use crate::records::floor_records::{self, lock_dir_of};
use crate::records::receipts::Receipts;
use crate::records::{unanswered, withdrawals};
use anyhow::{Context, Result};
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::order::{Action, Order, OrderRefused};

/// Runs `give`, which gives `cell` the order. If that is a floor, only a refusal takes it out
/// of the mesh directory again.
pub(crate) fn around<T>(
    cell: &Cell,
    action: &Action,
    give: impl FnOnce() -> Result<T>,
) -> Result<T> {
    around_numbered(cell, action, None, give)
}

/// An order that was not `signed` beforehand gets its number only as it is sent.
fn around_numbered<T>(
    cell: &Cell,
    action: &Action,
    signed: Option<&Order>,
    give: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let Some((floor, path)) = floor_records::file_for(cell, action) else { return give() };
    let pending = PendingFloor::put(&floor, path.clone(), || {
        let is_new = !exists(&path)?;
        if is_new {
            floor_records::unmark(cell, &floor)?;
        }
        withdrawals::note_request(cell, action, signed, is_new)?;
        floor_records::record(cell, &floor)
    })?;
    let earlier = unanswered::of_cell(cell).unwrap_or_default();
    give()
        .map_err(|error| {
            // With no note, the floor only stays pending.
            pending.note_what_was_sent(cell, action, &earlier).ok();
            let files = floor_records::files_that_ask_for(cell, action);
            pending.settle(error, &files.unwrap_or(vec![path]))
        })
        .inspect_err(|_| floor_records::copy_for_clients(cell.mesh_path()))
}

/// The same for an order that was signed elsewhere. One whose number is known here to be used only
/// asks what became of it, and makes nothing pending.
pub(crate) fn around_signed<T>(
    cell: &Cell,
    order: &Order,
    give: impl FnOnce() -> Result<T>,
) -> Result<T> {
    match floor_records::file_for(cell, &order.action) {
        Some(_)
            if Receipts::of(cell).show_as_used(order)?
                && floor_records::files_that_ask_for(cell, &order.action)?.is_empty() =>
        {
            give().context(
                "the order's number is used, so it is NOT pending in this directory. If you still \
                 want its effect, give a new order",
            )
        }
        _ => around_numbered(cell, &order.action, Some(order), give),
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

    /// Adds to the order's `error` what is left of it, in `files`.
    fn settle(self, error: anyhow::Error, files: &[PathBuf]) -> anyhow::Error {
        let files = Vec::from_iter(files.iter().map(|file| format!("{file:?}"))).join(" and ");
        if !is_a_refusal(&error) {
            return error.context(format!(
                "the order is only pending in this directory, in {files}. It holds once this \
                 command succeeds, or a recovery that was planned here is confirmed"
            ));
        }
        match self.take_back() {
            Ok(true) => error,
            Ok(false) => error.context(format!(
                "another command has left it pending or recorded it, so a recovery or a new cell \
                 will have it; if that was a mistake, delete {files}"
            )),
            Err(kept) => {
                error.context(format!("it is still pending, so delete {files} ({kept:#})"))
            }
        }
    }

    fn note_what_was_sent(&self, cell: &Cell, action: &Action, earlier: &[Order]) -> Result<()> {
        let (_lock, unanswered) = (lock_dir_of(&self.path)?, unanswered::of_cell(cell)?);
        match unanswered.iter().rfind(|it| it.action == *action && !earlier.contains(it)) {
            Some(sent) if self.is_ours()? => withdrawals::note_sent(cell, sent),
            _ => Ok(()),
        }
    }

    fn is_ours(&self) -> Result<bool> {
        let Some(created) = &self.created else { return Ok(false) };
        Ok(fs::metadata(&self.path)?.ino() == created.metadata()?.ino())
    }

    fn take_back(&self) -> Result<bool> {
        let _lock = lock_dir_of(&self.path)?;
        let is_ours = self.is_ours()?;
        if is_ours {
            fs::remove_file(&self.path)?;
            sync_parent(&self.path)?;
        }
        Ok(is_ours)
    }
}
