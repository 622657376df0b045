//! Reopening a cell that has lost its majority, from its sealed logs and under a new identity.

use crate::cell::{Cell, complaint};
use crate::document::Document;
use crate::founding::{Offers, Proposal, enrolled_seat};
use crate::keys::ForRoots;
use crate::leader::Leader;
use crate::receipts::Receipts;
use crate::succession::Succession;
use crate::waiting::retry;
use crate::{MeshDir, floor_records, invalid, keys, unavailable};
use anyhow::Result;
use serde::Serialize;
use std::path::Path;
use std::time::Duration;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::cell::RecoveryRule;
use tallyguard_protocol::disk::DiskFault;
use tallyguard_protocol::founding::{
    Charter, DraftError, LogPosition, Offer, OperatorRecords, draft_recovery,
};
use tallyguard_protocol::ids::{MachineTag, SeatId};
use tallyguard_protocol::order::{Halt, SurvivorHalt};
use tallyguard_protocol::signed::Signed;
use tallyguard_protocol::token::EnclaveSigned;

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
    Succession::of_cell(cell).check(&charter)?;
    Ok(charter)
}

/// What the recovery nodes found, and the plan that follows from it, if any does.
pub struct Survey {
    pub logs: Vec<FoundLog>,
    /// One line for each seat whose node made no offer.
    pub absent: Vec<String>,
    pub plan: Result<Proposal, DraftError>,
}

#[derive(Debug, Serialize)]
pub struct FoundLog {
    /// The seat whose disk holds it.
    pub on_seat: SeatId,
    #[serde(flatten)]
    #[serde(rename = "reach")]
    pub position: LogPosition,
    pub volumes: u64,
}

/// Asks the nodes that were started to recover `old` what logs they hold. It changes nothing.
/// It waits up to `timeout` for each seat that is not named in `without`.
pub fn survey(
    mesh: &MeshDir,
    cell: &Cell,
    old: Charter,
    without: &[SeatId],
    timeout: Duration,
) -> Result<Survey> {
    let receipts = Receipts::of(cell);
    let mut operator = OperatorRecords {
        seats: cell.seats.iter().map(|seat| enrolled_seat(mesh, seat)).collect::<Result<_>>()?,
        without: without.iter().copied().collect(),
        last_order: receipts.last_order()?,
        activated: receipts.has_activation(&old)?,
        abandoned: Vec::new(),
    };
    let collect = || Offers::collect(cell, &old.body.rules, &operator.seats, Some(old.id()));
    let all_offers = retry(timeout, || {
        let offers = collect();
        let is_awaited = |seat: &SeatId| !offers.seats.contains(seat) && !without.contains(seat);
        match operator.seats.iter().any(|seat| is_awaited(&seat.id)) {
            true => Err(unavailable!("some are absent")),
            false => Ok(offers),
        }
    });
    let mut offers = all_offers.unwrap_or_else(|_| collect());
    // Whoever has a revoked machine's secrets can forge both its offer and its logs.
    let revoked = floor_records::recorded(cell)?.unwrap_or_default().revoked;
    offers.set_aside(|id, _| {
        let seat = operator.seats.iter().find(|seat| seat.id == id)?;
        revoked.contains(&MachineTag::new(seat.machine)).then(|| "its machine is revoked".into())
    });
    let later = cell.charters_after(&old)?;
    operator.abandoned =
        later.iter().filter(|it| never_acted(it, &offers)).map(Charter::id).collect();
    // One host that makes up a successor must not be able to stop a recovery for ever.
    offers.set_aside(|seat, offer| {
        let later = operator.unknown_successor(offer).filter(|_| without.contains(&seat))?;
        Some(format!("it holds logs of a later identity, {later}"))
    });

    let Offers { quotes, seats, absent } = offers;
    let mut logs = Vec::new();
    for (quote, &on_seat) in quotes.iter().zip(&seats) {
        let held = quote.statement.unverified().logs.iter();
        logs.extend(held.map(|log| FoundLog {
            on_seat,
            position: log.position,
            volumes: log.volumes,
        }));
    }
    // A recovery that was cut off may have used a generation that these logs know nothing of.
    let tried = cell.generations()?.first().copied().unwrap_or(0);
    let plan = draft_recovery(&old, &operator, &quotes, tried.saturating_add(1));
    let plan = plan.map(|charter| Proposal { charter, offers: quotes, succeeds: Some(old) });
    Ok(Survey { logs, absent, plan })
}

/// Whether `successor`, which this directory sent to nodes and never made current, has done nothing.
fn never_acted(successor: &Charter, offers: &Offers) -> bool {
    if !successor.is_recovery_by_release_0_1() {
        return true;
    }
    // It needed no activation, so only a majority without its logs shows that it never committed.
    let founders = &successor.body.founders;
    let lacks_its_logs = |(seat, quote): &(&SeatId, &EnclaveSigned<Offer>)| {
        founders.iter().any(|founder| founder.seat == **seat)
            && !quote.statement.unverified().later.iter().any(|later| later.is(successor.id()))
    };
    2 * offers.seats.iter().zip(&offers.quotes).filter(lacks_its_logs).count() > founders.len()
}

/// Refuses to recover `old` if the record beside the signing key shows that it has been replaced.
pub fn check_key_record(signing_key: &Path, old: &Charter) -> Result<()> {
    Succession::beside_key(signing_key, old).check(old)
}
