//! A successor that lacks an order with a receipt is neither activated nor recovered, whatever the flags.
//!
//! Only its own signature lifts that, by showing that it has served already. What the holders have
//! signed, and which directory sent it, decide nothing but the advice.

use crate::cell::Cell;
use crate::records::directory;
use crate::records::receipts::Receipts;
use anyhow::{Error, Result, anyhow};
use tallyguard_daemon::logging::say;
use tallyguard_protocol::founding::{Charter, DraftError};
use tallyguard_protocol::ids::CellId;
use tallyguard_recovery_rules::CellDirectory;

const DUTY: &str =
    "see `tallyguard order list`, give the lost orders again, and verify every volume";

/// The number of the order that `successor` lacks, unless it is known to have served.
pub(super) fn lacked_by(
    cell: &Cell,
    directory: &CellDirectory,
    successor: &Charter,
) -> Result<Option<u64>> {
    let lacks = directory.check_has_last_order(successor).is_err()
        && !Receipts::of(cell).any_has_served(&[successor.id()])?;
    Ok(directory.last_order.filter(|_| lacks).map(|order| order.sequence))
}

/// `way_back` is what to do if no quorum has confirmed the successor `id`.
pub(super) fn refusal(
    cell: &Cell,
    directory: &CellDirectory,
    id: CellId,
    order: u64,
    way_back: &str,
) -> Error {
    let choice = match directory.is_settled(id) {
        true => "The holders have confirmed it, so".into(),
        false => format!("If no quorum of the holders has confirmed it, {way_back}. If one has,"),
    };
    anyhow!(
        "cell {} cannot go on with its successor {id:.16}: {}. If that has served, give `tallyguard \
         config merge` the directory that activated it, or a machine's copy. {choice} the cell cannot \
         go back, and goes on only without that order. For that, move {:?} out of the mesh directory, \
         and keep it as evidence. Once the cell serves, {DUTY}",
        cell.name,
        DraftError::LacksOrder(order),
        Receipts::of(cell).order_path(order)
    )
}

/// For a successor that is current, or that a quorum has confirmed.
pub(super) fn check(cell: &Cell, directory: &CellDirectory, successor: &Charter) -> Result<()> {
    let Some(order) = lacked_by(cell, directory, successor)? else { return Ok(()) };
    let id = successor.id();
    let way_back = match directory.source_before(id) {
        Some(_) => format!("go back with `--abandon {id}`"),
        None => {
            "recover the true disks from a copy of this directory that has not gone on to it".into()
        }
    };
    Err(refusal(cell, directory, id, order, &way_back))
}

/// Call once `identity` has answered a challenge. Another directory may have activated it.
pub fn note_as_served(cell: &Cell, identity: &Charter) -> Result<()> {
    let receipts = Receipts::of(cell);
    if identity.body.recovery.is_none() || receipts.any_has_served(&[identity.id()])? {
        return Ok(());
    }
    if let Some(order) = lacked_by(cell, &directory::read(cell)?, identity)? {
        say(format_args!(
            "WARNING: a recovery has LOST order {order} of cell {}, perhaps with earlier ones; {DUTY}",
            cell.name
        ));
    }
    if let Err(why) = receipts.note_as_served(identity.id()) {
        say(format_args!("warning: cannot note that cell {} serves: {why:#}", cell.name));
    }
    Ok(())
}
