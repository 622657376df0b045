//! The numbered order that a pending floor rests on, so that a withdrawal of that order reaches it.
//!
//! A floor has such a note only while no other command has asked for it. One with no note stays
//! pending whatever is withdrawn, so a lost note drops no revocation.

use crate::cell::Cell;
use crate::files::document::{Document, create_dir, exists, parent, sync_parent};
use crate::files::keys;
use crate::records::{floor_advice, floor_records, unanswered};
use anyhow::{Context, Result, bail};
use std::path::{Path, PathBuf};
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::order::{Action, Order};
use tallyguard_protocol::signed::Statement;
use tallyguard_serve::logging::say;

/// Notes that `floor` rests on this order alone, or else on none.
pub(crate) fn note(cell: &Cell, floor: &Action, order: Option<&Order>) -> Result<()> {
    let Some(path) = path(cell, floor) else { return Ok(()) };
    match order {
        Some(order) => create_dir(parent(&path)).and_then(|()| order.replace(&path)),
        None => remove(&path),
    }
}

pub(crate) fn noted(cell: &Cell, floor: &Action) -> Result<Option<Order>> {
    path(cell, floor).map_or(Ok(None), |path| Order::load_if_sound(&path))
}

/// If the order that the cell has just `accepted` from here withdraws a floor, that is pending no more.
/// It takes a `signer` that could have ordered the floor.
pub(crate) fn carry_out(cell: &Cell, signer: &Signer, accepted: &Order) -> Result<()> {
    if accepted.action != Action::Skip {
        return Ok(());
    }
    let on_file = floor_records::recorded(cell)?.unwrap_or_default();
    for action in FloorLevels::default().orders_to_reach(&on_file) {
        let (floor, own) = floor_records::file_for(cell, &action).expect("it sets a floor");
        let _lock = floor_records::lock_dir_of(&own)?;
        if noted(cell, &action)?.is_none_or(|order| withdrawal_of(&order) != *accepted)
            || keys::check_may_order(signer, &action).is_err()
        {
            continue;
        }
        remove(&own)?;
        note(cell, &action, None)?;
        floor_records::copy_for_clients(cell.mesh_path());
        // A revocation that any other cell has, or awaits, is still owed by every cell.
        let for_every_cell = floor_records::files_that_ask_for(cell, &action)?;
        if !for_every_cell.is_empty() && floor_records::all_on_file(cell.mesh_path())?.cover(&floor)
        {
            say(format_args!("it is still pending for every cell, in {for_every_cell:?}"));
            continue;
        }
        for_every_cell.iter().try_for_each(|it| remove(it))?;
        say(format_args!(
            "cell {} will NOT shut out {}: that order is withdrawn, and no longer pending",
            cell.name,
            floor_advice::shut_out_by(&action)
        ));
    }
    Ok(())
}

/// Fails if the recovery `plan` would raise one of `floors` on an order that its logs show to be void.
/// A thief can forge those, so the operator decides.
///
/// An order that was sent from here, and that another has merely overtaken, is still wanted.
pub(crate) fn check(cell: &Cell, plan: &Charter, floors: &[Action]) -> Result<()> {
    let Some(recovery) = &plan.body.recovery else { return Ok(()) };
    let Some(last) = recovery.detail.as_ref().and_then(|it| it.last_order) else { return Ok(()) };
    for floor in floors {
        if let Some(order) = noted(cell, floor)?
            && order.cell == recovery.from
            && order.sequence <= last.sequence
            && order.hash() != last.hash
            && (withdrawal_of(&order).hash() == last.hash
                || !unanswered::of_cell(cell)?.contains(&order))
        {
            let files = floor_records::files_that_ask_for(cell, floor)?;
            bail!(
                "the recovery would shut out {} for ever, on order {}, which the logs show to be \
                 withdrawn or void. If you still want that, give a new order for it, which will be \
                 pending. If not, delete {files:?}. Then run this again",
                floor_advice::shut_out_by(floor),
                order.sequence
            );
        }
    }
    Ok(())
}

fn withdrawal_of(order: &Order) -> Order {
    Order { action: Action::Skip, ..*order }
}

fn path(cell: &Cell, floor: &Action) -> Option<PathBuf> {
    let (_, file) = floor_records::file_for(cell, floor)?;
    Some(cell.dir.join("pending-orders").join(file.file_name()?))
}

fn remove(path: &Path) -> Result<()> {
    if exists(path)? {
        std::fs::remove_file(path).with_context(|| format!("cannot remove {path:?}"))?;
        sync_parent(path)?;
    }
    Ok(())
}
