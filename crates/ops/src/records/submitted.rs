//! Which signed order a pending floor rests on, if `order submit` alone brought it here.
//!
//! That order may have been withdrawn from another directory, which only the cell or its logs can
//! show. Such a floor is never dropped unasked: whoever it would shut out may have forged a log.

use crate::cell::Cell;
use crate::files::document::{Document, create_dir, exists, list_documents, parent, sync_parent};
use crate::invalid;
use crate::records::{floor_records, unanswered};
use anyhow::{Context, Result};
use std::path::{Path, PathBuf};
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::limits::OrderKind;
use tallyguard_protocol::order::Order;
use tallyguard_protocol::status::CellView;
use tallyguard_succession::Proposal;

/// Call it before the `floor` file is written. One that is there already on other grounds gets no note.
pub(crate) fn note(cell: &Cell, floor: &Path, order: &Order) -> Result<()> {
    let path = path(cell, floor);
    if !exists(floor)?
        || Order::load_if_there(&path)?.is_some_and(|it| it.sequence < order.sequence)
    {
        create_dir(parent(&path))?;
        order.replace(&path)?;
    }
    Ok(())
}

pub(crate) fn forget(cell: &Cell, floor: &Path) -> Result<()> {
    let path = path(cell, floor);
    if exists(&path)? {
        std::fs::remove_file(&path).with_context(|| format!("cannot remove {path:?}"))?;
        sync_parent(&path)?;
    }
    Ok(())
}

/// Refuses a plan that would carry out an order whose number its logs show to be used.
pub(crate) fn check_plan(cell: &Cell, plan: &Proposal) -> Result<()> {
    let logs = plan.offers.iter().flat_map(|offer| &offer.statement.unverified().logs);
    let used = logs.filter_map(|log| Some(log.detail.as_ref()?.last_order?.sequence)).max();
    check(cell, used.unwrap_or(0), &plan.floors_in_logs()?)
}

/// The same, by a signed view of the cell.
pub(crate) fn check_view(cell: &Cell, view: &CellView) -> Result<()> {
    check(cell, view.next_order.saturating_sub(1), &FloorLevels::from(view))
}

/// For a cell that is down or given up. Any order with no receipt may have been withdrawn there.
pub(crate) fn check_unasked(cell: &Cell) -> Result<()> {
    let enforced = floor_records::for_later_cells(cell.mesh_path())?;
    refuse(cell, u64::MAX, &enforced, "cannot be asked whether it was withdrawn")
}

fn check(cell: &Cell, last_used: u64, enforced: &FloorLevels) -> Result<()> {
    let why = "has used its number without carrying it out, so it was withdrawn, refused or \
               overtaken";
    refuse(cell, last_used, enforced, why)
}

fn refuse(cell: &Cell, last_used: u64, enforced: &FloorLevels, why: &str) -> Result<()> {
    // Any order that was sent from here, and got no receipt, may have been withdrawn as well.
    let sent = unanswered::of_cell(cell)?.into_iter().map(|it| (unanswered::path(cell, &it), it));
    for (note, order) in of_cell(cell)?.into_iter().chain(sent) {
        if let Some((floor, file)) = floor_records::file_for(cell, &order.action)
            && order.sequence <= last_used
            && !enforced.cover(&floor)
            && exists(&file)?
        {
            return Err(invalid!(
                "order {} ({}) is pending here, but cell {} {why}. To leave it out, delete \
                 {file:?}. To have it all the same, delete {note:?}. Then run this again",
                order.sequence,
                OrderKind::name(OrderKind::of(&order.action)),
                cell.name
            ));
        }
    }
    Ok(())
}

pub(crate) fn of_cell(cell: &Cell) -> Result<Vec<(PathBuf, Order)>> {
    let load = |path: PathBuf| Order::load(&path).map(|order| (path, order));
    list_documents(&dir(cell))?.into_iter().map(load).collect()
}

fn dir(cell: &Cell) -> PathBuf {
    cell.dir.join("submitted")
}

fn path(cell: &Cell, floor: &Path) -> PathBuf {
    dir(cell).join(floor.file_name().expect("a floor's file has a name"))
}
