//! Floors and revocations are in the mesh directory before any node is asked, so that a recovery
//! has them however the command ends.

use crate::cell::Cell;
use crate::files::document::{Document, create_dir, exists, parent, replace_file, sync_parent};
use crate::files::file_lock::FileLock;
use crate::policy::order_checks::NotSent;
use crate::records::receipts::Receipts;
use crate::records::{floor_records, submitted};
use anyhow::{Context, Result};
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::order::{Action, Order, OrderRefused, SignedOrder};

/// Runs `give`, which gives `cell` the order. If that is a floor, only a refusal takes it out of the
/// mesh directory again.
pub(crate) fn around<T>(
    cell: &Cell,
    action: &Action,
    give: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let outcome = while_pending(PendingFloor::write(cell, action, None)?, give);
    // The floor now rests on this order too, whatever became of one that was submitted.
    if outcome.as_ref().is_err_and(may_yet_hold)
        && let Some((_, path)) = floor_records::file_for(cell, action)
    {
        let _lock = lock_dir_of(&path)?;
        submitted::forget(cell, &path)?;
    }
    outcome
}

fn may_yet_hold(error: &anyhow::Error) -> bool {
    !error.is::<OrderRefused>() && !error.is::<NotSent>()
}

fn while_pending<T>(pending: Option<PendingFloor>, give: impl FnOnce() -> Result<T>) -> Result<T> {
    match pending {
        Some(pending) => give().map_err(|error| pending.settle(error)),
        None => give(),
    }
}

/// The same for an order that was signed elsewhere. One that is known here to be past taking effect
/// makes nothing pending, since it may have been withdrawn.
pub(crate) fn around_signed<T>(
    cell: &Cell,
    signed: &SignedOrder,
    give: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let order = signed.unverified();
    let Some((_, path)) = floor_records::file_for(cell, &order.action) else { return give() };
    // Named after the signature too, since another key may get the same order through.
    let refusal =
        format!("{}-{:.32}", order.sequence, Hash::of("tallyguard refused order", signed));
    let refusal = cell.dir.join("refused").join(refusal);
    let is_spent = exists(&refusal)? || Receipts::of(cell).show_as_used(order)?;
    let outcome = match is_spent && !exists(&path)? {
        true => give().context(
            "the order's number is used or it has been refused, so it is NOT pending in this \
             directory. If you still want its effect, give a new order",
        ),
        false => while_pending(PendingFloor::write(cell, &order.action, Some(order))?, give),
    };
    let is_for_good = |why: &OrderRefused| {
        *why == OrderRefused::SignerRetired || why.is_final_for(order.sequence)
    };
    if outcome.as_ref().is_err_and(|error| error.downcast_ref().is_some_and(is_for_good)) {
        create_dir(parent(&refusal))?;
        replace_file(&refusal, &[], false)?;
    }
    outcome
}

struct PendingFloor {
    path: PathBuf,
    /// The file, unless it was there before. Each command replaces it, so while it is still this
    /// one no other relies on it.
    created: Option<File>,
}

impl PendingFloor {
    fn write(
        cell: &Cell,
        action: &Action,
        signed_elsewhere: Option<&Order>,
    ) -> Result<Option<Self>> {
        let Some((floor, path)) = floor_records::file_for(cell, action) else { return Ok(None) };
        let _lock = lock_dir_of(&path)?;
        let is_new = !exists(&path)?;
        match signed_elsewhere {
            Some(order) => submitted::note(cell, &path, order)?,
            None if is_new => submitted::forget(cell, &path)?,
            None => {}
        }
        floor_records::record(cell, &floor)?;
        floor.replace(&path)?;
        let created = is_new.then(|| File::open(&path)).transpose();
        let created = created.with_context(|| format!("cannot read {path:?}"))?;
        Ok(Some(Self { path, created }))
    }

    /// Adds to the order's `error` what is left of it.
    fn settle(self, error: anyhow::Error) -> anyhow::Error {
        let path = &self.path;
        if may_yet_hold(&error) {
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
