//! The start of a recovery: finding the identity to recover, and halting its nodes.

use crate::cell::{Cell, complaint};
use crate::document::Document;
use crate::keys::ForRoots;
use crate::leader::Leader;
use crate::{directory, invalid, keys};
use anyhow::Result;
use std::time::Duration;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::cell::RecoveryRule;
use tallyguard_protocol::disk::DiskFault;
use tallyguard_protocol::founding::{Charter, DraftError};
use tallyguard_protocol::ids::SeatId;
use tallyguard_protocol::order::{Halt, SurvivorHalt};
use tallyguard_protocol::signed::Signed;

/// How long a cell is given to show that it still has a majority.
const SIGN_OF_LIFE: Duration = Duration::from_secs(1);

impl Document for ForRoots<Halt> {
    const FORMAT: &'static str = "halt order";
}

/// The order for the roots to sign, which halts even a cell that still serves.
pub fn draft_halt(cell: &Cell) -> Result<ForRoots<Halt>> {
    let statement = Signed::draft(Halt { cell: recoverable(cell)?.id() });
    Ok(ForRoots { authority: cell.authority.clone(), statement })
}

/// What a seat says of a halt order. Its host can fake any of it.
pub enum Halting {
    Done,
    /// It takes no more part, but its memory has yet to reach its disk.
    InMemory(DiskFault),
    Unconfirmed(String),
}

/// Sends a signed halt order to every seat.
pub fn halt(cell: &Cell, order: Signed<Halt>, timeout: Duration) -> Result<Vec<(SeatId, Halting)>> {
    let verified = cell.authority.verify(&order);
    let halt = verified.map_err(|error| invalid!("{error}; run `tallyguard root sign` on it"))?;
    if halt.cell != recoverable(cell)?.id() {
        return Err(invalid!("the halt order is for another identity than cell {}'s", cell.name));
    }
    Ok(send_halt(cell, &AdminRequest::Halt(order), timeout))
}

/// Halts the survivors of a cell that has lost its majority. This needs no root key.
pub fn halt_survivors(
    cell: &Cell,
    signer: &Signer,
    timeout: Duration,
) -> Result<Vec<(SeatId, Halting)>> {
    keys::check_may_sign(signer, "a halt order", |_| false)?;
    let halt = Halt { cell: recoverable(cell)?.id() };
    // A node that is merely cut off from a serving cell would obey.
    if Leader::of(cell.clone(), timeout.min(SIGN_OF_LIFE))?.review().is_ok() {
        return Err(invalid!(
            "cell {} has its majority, so only the roots can halt it; see `recover draft-halt`",
            cell.name
        ));
    }
    let replies = cell.ask_all(&AdminRequest::HaltChallenge, timeout);
    let challenges = replies.into_iter().filter_map(|(_, reply)| match reply {
        Ok(AdminReply::HaltChallenge(challenge)) => Some(challenge),
        _ => None,
    });
    let order = signer.sign(SurvivorHalt { halt, challenges: challenges.collect() });
    Ok(send_halt(cell, &AdminRequest::HaltIfClosed(Box::new(order)), timeout))
}

fn send_halt(cell: &Cell, order: &AdminRequest, timeout: Duration) -> Vec<(SeatId, Halting)> {
    let replies = cell.ask_all(order, timeout);
    let outcome = |reply| match reply {
        Ok(AdminReply::Done) => Halting::Done,
        Ok(AdminReply::HaltedInMemory(fault)) => Halting::InMemory(fault),
        other => Halting::Unconfirmed(complaint(&other)),
    };
    replies.into_iter().map(|(seat, reply)| (seat.id, outcome(reply))).collect()
}

/// The cell's charter, unless its rules forbid recovery or another identity has replaced it.
pub fn recoverable(cell: &Cell) -> Result<Charter> {
    let charter = cell.charter()?;
    if charter.body.rules.recovery == RecoveryRule::Forbidden {
        return Err(DraftError::RecoveryForbidden.into());
    }
    directory::read_identities(cell)?.check_is_latest(&charter)?;
    Ok(charter)
}
