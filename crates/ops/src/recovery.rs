//! Reopening a cell that has lost its majority, from its sealed logs and under a new identity.

use crate::cell::{Cell, complaint};
use crate::document::Document;
use crate::founding::{self, Offers, Proposal};
use crate::keys::ForRoots;
use crate::waiting::retry;
use crate::{invalid, unavailable};
use anyhow::Result;
use serde::Serialize;
use std::time::Duration;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::cell::Charter;
use tallyguard_protocol::founding::{DraftError, Reach, draft_recovery};
use tallyguard_protocol::ids::SeatId;
use tallyguard_protocol::order::Halt;
use tallyguard_protocol::signed::Signed;

impl Document for ForRoots<Halt> {
    const FORMAT: &'static str = "halt order";
}

/// The order for the roots to sign, if any node of the cell is still running.
pub fn draft_halt(cell: &Cell) -> Result<ForRoots<Halt>> {
    let statement = Signed::draft(Halt { cell: recoverable(cell)?.id() });
    Ok(ForRoots { authority: cell.authority.clone(), statement })
}

/// Sends a signed halt order to every seat. Each is returned with why it did not halt, if so.
pub fn halt(
    cell: &Cell,
    order: Signed<Halt>,
    timeout: Duration,
) -> Result<Vec<(SeatId, Option<String>)>> {
    let verified = cell.authority.verify(&order);
    let halt = verified.map_err(|error| invalid!("{error}; run `tallyguard root sign` on it"))?;
    if halt.cell != recoverable(cell)?.id() {
        return Err(invalid!("the halt order is for another identity than cell {}'s", cell.name));
    }
    let replies = cell.ask_all(&AdminRequest::Halt(order), timeout);
    let problem = |reply| (!matches!(reply, Ok(AdminReply::Done))).then(|| complaint(&reply));
    Ok(replies.into_iter().map(|(seat, reply)| (seat.id, problem(reply))).collect())
}

/// The cell's charter, unless its rules forbid recovery.
pub fn recoverable(cell: &Cell) -> Result<Charter> {
    let charter = cell.charter()?;
    if !charter.terms.rules.recovery_allowed {
        return Err(DraftError::RecoveryForbidden.into());
    }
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
    pub reach: Reach,
    pub volumes: u64,
}

/// Asks the nodes that were started to recover `old` what logs they hold. It changes nothing.
/// A seat that has not answered within `timeout` counts as absent.
pub fn survey(cell: &Cell, old: Charter, generation: Option<u16>, timeout: Duration) -> Survey {
    let all_offers = retry(timeout, || {
        let offers = Offers::collect(cell);
        if offers.absent.is_empty() { Ok(offers) } else { Err(unavailable!("some are absent")) }
    });
    let Offers { quotes, seats, absent } = all_offers.unwrap_or_else(|_| Offers::collect(cell));
    let mut logs = Vec::new();
    for (quote, &on_seat) in quotes.iter().zip(&seats) {
        let held = quote.statement.unverified().logs.iter();
        logs.extend(held.map(|log| FoundLog { on_seat, reach: log.reach, volumes: log.volumes }));
    }
    let plan = draft_recovery(&old, &quotes, generation);
    let plan = plan.map(|charter| Proposal { charter, offers: quotes, succeeds: Some(old) });
    Survey { logs, absent, plan }
}

/// Writes a plan for the roots to sign. An earlier signed plan is kept beside it, since it is the
/// only record of an identity that may have opened.
pub fn write_plan(cell: &Cell, plan: &Proposal) -> Result<()> {
    match Proposal::load_signed(cell) {
        Ok(earlier) if earlier.charter.id() == plan.charter.id() => return Ok(()),
        Ok(earlier) => {
            earlier
                .replace(&cell.dir.join(format!("proposal-{:.16}.json", earlier.charter.id())))?;
        }
        Err(_) => {}
    }
    plan.replace(&cell.proposal_path())
}

/// Takes a signed plan as the cell's charter without installing it. This is for an installation
/// that opened the cell but was cut off before it could record that.
pub fn adopt(cell: &Cell) -> Result<Charter> {
    let proposal = Proposal::load_signed(cell)?;
    founding::ensure_next(cell, &proposal)?;
    founding::adopt(cell, proposal)
}
