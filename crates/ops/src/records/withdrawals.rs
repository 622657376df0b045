//! Which pending floors a withdrawal has put in question.
//!
//! A withdrawal names no order, so it does not show whether a floor was a mistake. It removes none.
//! A recovery or a founding stops at such a floor, until the operator gives it again or deletes it.
//!
//! A floor's note is the withdrawal that came after it, or else the one order that has asked for it.
//! Notes only ever stop a command, so a wrong or lost one drops no revocation.

use crate::MeshDir;
use crate::cell::Cell;
use crate::files::document::{Document, create_dir, exists, parent, sync_parent};
use crate::records::mesh_dir::cells_on_file;
use crate::records::{floor_advice, floor_records, unanswered};
use anyhow::{Context, Result, bail};
use std::path::PathBuf;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::order::{Action, Order};
use tallyguard_protocol::signed::Statement;
use tallyguard_serve::logging::say;

pub(crate) const DIR: &str = "pending-orders";

/// Before a `withdrawal` is sent, puts in question each floor that `cell` owes and has not `enforced`.
pub(crate) fn put_in_question(
    cell: &Cell,
    withdrawal: &Order,
    enforced: &FloorLevels,
) -> Result<()> {
    for action in each_owed_by(cell)? {
        if FloorLevels::of(&action).is_some_and(|floor| !enforced.cover(&floor)) {
            note_withdrawal(cell, &action, withdrawal)?;
            say(format_args!(
                "cell {} does not shut out {}. That is still pending in this directory, and `order \
                 reconcile` would give it again. No recovery goes ahead until you choose. {}",
                cell.name,
                floor_advice::shut_out_by(&action),
                choice(cell, &action)?
            ));
        }
    }
    Ok(())
}

pub(crate) fn note_withdrawal(cell: &Cell, floor: &Action, withdrawal: &Order) -> Result<()> {
    let (_, file) = floor_records::file_for(cell, floor).expect("the caller passes a floor");
    let _lock = floor_records::lock_dir_of(&file)?;
    note(cell, floor, Some(withdrawal))
}

/// The withdrawal that has put `floor` in question, if any has.
pub(crate) fn of(cell: &Cell, floor: &Action) -> Result<Option<Order>> {
    Ok(noted(cell, floor)?.filter(|order| order.action == Action::Skip))
}

/// A command asks for `floor`, perhaps with an order that was `signed` beforehand. The caller holds
/// the lock of the cell's floors.
pub(crate) fn note_request(
    cell: &Cell,
    floor: &Action,
    signed: Option<&Order>,
    is_new: bool,
) -> Result<()> {
    if let (Some(order), Some(withdrawal)) = (signed, of(cell, floor)?)
        && order.cell == withdrawal.cell
        && order.sequence <= withdrawal.sequence
    {
        return Ok(());
    }
    let is_only_order = is_new || noted(cell, floor)?.as_ref() == signed;
    note(cell, floor, signed.filter(|_| is_only_order))
}

/// The only command that has asked for a floor has `sent` this. The caller holds the same lock.
pub(crate) fn note_sent(cell: &Cell, sent: &Order) -> Result<()> {
    match of(cell, &sent.action)? {
        Some(_) => Ok(()),
        None => note(cell, &sent.action, Some(sent)),
    }
}

/// Fails if one of `floors`, which `plan` would raise with no log's word for them, is in question.
pub(crate) fn check(cell: &Cell, plan: &Charter, floors: &[Action]) -> Result<()> {
    for floor in floors {
        let (_, own) = floor_records::file_for(cell, floor).expect("the caller passes floors");
        if !exists(&own)? {
            check_in_every_cell(&MeshDir::open(cell.mesh_path())?, floor)?;
        } else if of(cell, floor)?.is_some() || is_void_in_logs(cell, plan, floor)? {
            return refuse(cell, cell, floor);
        } else if matches!(floor, Action::RevokeMachine(_)) {
            // A revocation goes to every cell, so a withdrawal in one puts it in question in all.
            for other in MeshDir::open(cell.mesh_path())?.cells() {
                if of(&other, floor)?.is_some() {
                    return refuse(cell, &other, floor);
                }
            }
        }
    }
    Ok(())
}

/// The same for a floor that a cell would take over from the others, given-up ones too.
pub(crate) fn check_in_every_cell(mesh: &MeshDir, floor: &Action) -> Result<()> {
    for cell in cells_on_file(&mesh.path, &mesh.authority)? {
        if of(&cell, floor)?.is_some()
            && !floor_records::files_that_ask_for(&cell, floor)?.is_empty()
        {
            return refuse(&cell, &cell, floor);
        }
    }
    Ok(())
}

/// Fails if any floor that `cell` owes is in question there, and is `wanted`.
pub(crate) fn check_owed_by(cell: &Cell, wanted: impl Fn(&FloorLevels) -> bool) -> Result<()> {
    for action in each_owed_by(cell)? {
        if FloorLevels::of(&action).is_some_and(|it| wanted(&it)) && of(cell, &action)?.is_some() {
            return refuse(cell, cell, &action);
        }
    }
    Ok(())
}

fn each_owed_by(cell: &Cell) -> Result<Vec<Action>> {
    floor_records::each_in(&[cell.dir.clone(), cell.mesh_path().join(floor_records::EVERY_CELL)])
}

/// For a withdrawal from another directory. An order that was sent from here, and that another has
/// merely overtaken, is still wanted.
fn is_void_in_logs(cell: &Cell, plan: &Charter, floor: &Action) -> Result<bool> {
    let (Some(recovery), Some(order)) = (&plan.body.recovery, noted(cell, floor)?) else {
        return Ok(false);
    };
    let Some(last) = recovery.detail.as_ref().and_then(|it| it.last_order) else {
        return Ok(false);
    };
    Ok(order.cell == recovery.from
        && order.sequence <= last.sequence
        && order.hash() != last.hash
        && (Order { action: Action::Skip, ..order }.hash() == last.hash
            || !unanswered::of_cell(cell)?.contains(&order)))
}

fn refuse(cell: &Cell, withdrawn_in: &Cell, floor: &Action) -> Result<()> {
    bail!(
        "this would shut out {} for ever, though that order to cell {} is withdrawn or void. {}. \
         Then run this again",
        floor_advice::shut_out_by(floor),
        withdrawn_in.name,
        choice(cell, floor)?
    )
}

fn choice(cell: &Cell, floor: &Action) -> Result<String> {
    let files = floor_records::files_that_ask_for(cell, floor)?;
    Ok(format!(
        "If you still want it, give a new order, even while the cell is down. If not, delete {files:?}, \
         and run `tallyguard status`, which updates the floors for clients"
    ))
}

fn note(cell: &Cell, floor: &Action, order: Option<&Order>) -> Result<()> {
    let Some(path) = path(cell, floor) else { return Ok(()) };
    match order {
        Some(order) => create_dir(parent(&path)).and_then(|()| order.replace(&path)),
        None if exists(&path)? => {
            std::fs::remove_file(&path).with_context(|| format!("cannot remove {path:?}"))?;
            sync_parent(&path)
        }
        None => Ok(()),
    }
}

fn noted(cell: &Cell, floor: &Action) -> Result<Option<Order>> {
    path(cell, floor).map_or(Ok(None), |path| Order::load_if_sound(&path))
}

fn path(cell: &Cell, floor: &Action) -> Option<PathBuf> {
    let (_, file) = floor_records::file_for(cell, floor)?;
    Some(cell.dir.join(DIR).join(file.file_name()?))
}
