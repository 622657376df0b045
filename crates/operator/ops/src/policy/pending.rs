//! Floors and revocations are in the mesh directory before any node is asked, so that a recovery
//! has them however the command ends.

use crate::cell::Cell;
use crate::files::document::{Document, exists, sync_parent};
use crate::policy::order_checks::NotSent;
use crate::records::floor_notes::{self, FloorEvent};
use crate::records::floor_records::{self, Scope, lock_dir_of};
use crate::records::receipts::Receipts;
use anyhow::{Context, Result};
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::order::{Action, Order, OrderRefused};

/// Runs `give`, which gives `cell` the order. If that is a floor, only a refusal takes it out
/// of the mesh directory again.
pub(crate) fn around<T>(
    cell: &Cell,
    (action, scope): (&Action, Scope),
    request: FloorEvent,
    give: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let Some(pending) = PendingFloor::put(cell, action, scope, request)? else { return give() };
    let done = give()
        .map_err(|error| {
            let files = floor_records::files_that_ask_for(cell, action);
            pending.settle(error, &files.unwrap_or(vec![pending.path.clone()]))
        })
        .inspect_err(|_| floor_records::copy_for_clients(cell.mesh_path()))?;
    if scope == Scope::AllCells {
        let floor = FloorLevels::of(action).expect("it has a file");
        floor_records::record_for_every_cell(cell.mesh_path(), &floor)?;
    }
    Ok(done)
}

/// The same for an order that was signed elsewhere. One whose number is known here to be used only
/// asks what became of it, and makes nothing pending.
pub(crate) fn around_signed<T>(
    cell: &Cell,
    (order, scope): (&Order, Scope),
    give: impl FnOnce() -> Result<T>,
) -> Result<T> {
    match floor_records::file_in(&cell.dir, &order.action, scope) {
        Some(_)
            if Receipts::of(cell).show_as_used(order)?
                && floor_records::files_that_ask_for(cell, &order.action)?.is_empty() =>
        {
            give().context(
                "the order's number is used, so it is NOT pending in this directory. If you still \
                 want its effect, give a new order",
            )
        }
        _ => {
            around(cell, (&order.action, scope), FloorEvent::Submitted(order.clone(), scope), give)
        }
    }
}

fn is_a_refusal(error: &anyhow::Error) -> bool {
    error.is::<OrderRefused>() || error.is::<NotSent>()
}

struct PendingFloor {
    path: PathBuf,
    note: PathBuf,
    /// The file, unless it was there before. Each command replaces it, so while it is still this
    /// one no other relies on it.
    created: Option<File>,
}

impl PendingFloor {
    fn put(
        cell: &Cell,
        action: &Action,
        scope: Scope,
        request: FloorEvent,
    ) -> Result<Option<Self>> {
        let Some((floor, path)) = floor_records::file_in(&cell.dir, action, scope) else {
            return Ok(None);
        };
        let _lock = lock_dir_of(&path)?;
        let is_new = !exists(&path)?;
        let is_on_file = !floor_records::files_that_ask_for(cell, action)?.is_empty();
        let note = floor_notes::add(cell, action, request, is_on_file)?;
        floor.replace(&path)?;
        floor_records::split_single_file(cell)?;
        floor_records::copy_for_clients(cell.mesh_path());
        let created = is_new.then(|| File::open(&path)).transpose();
        let created = created.with_context(|| format!("cannot read {path:?}"))?;
        Ok(Some(Self { path, note, created }))
    }

    /// Adds to the order's `error` what is left of it, in `files`.
    fn settle(&self, error: anyhow::Error, files: &[PathBuf]) -> anyhow::Error {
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
        // A request that was refused answers no withdrawal.
        fs::remove_file(&self.note)?;
        sync_parent(&self.note).map(|()| is_ours)
    }
}
