//! Before each step, a saved plan is weighed against the logs that are on offer now.

use super::founding::enrolled_seat;
use super::offers::present_offers;
use crate::MeshDir;
use crate::cell::Cell;
use crate::files::document::Document;
use crate::records::{directory, withdrawals};
use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tallyguard_protocol::founding::{OperatorRecords, VerifiedCharter};
use tallyguard_protocol::ids::{CellId, SeatId};
use tallyguard_serve::logging::say;
use tallyguard_succession::{CellDirectory, LateLog, Proposal};

pub(super) struct SavedPlan<'a> {
    pub proposal: &'a Proposal,
    pub records: &'a OperatorRecords,
    pub old: &'a VerifiedCharter,
}

impl<'a> SavedPlan<'a> {
    pub fn of(directory: &'a CellDirectory) -> Option<Self> {
        let proposal = directory.saved_plan().filter(|it| !it.is_plan_of_earlier_release())?;
        let (records, old) = (proposal.charter.operator_records()?, directory.current.as_ref()?);
        Some(Self { proposal, records, old })
    }
}

/// The seats whose logs may keep more than a plan to recover `source` does, each with that plan.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Objection {
    source: CellId,
    seats: BTreeSet<(SeatId, CellId)>,
}

impl Document for Objection {
    const FORMAT: &'static str = "objection to a plan";
}

/// Every seat that has ever offered a log which may keep more than `plan`. They are kept on file, since
/// such a seat may go away again.
pub(super) fn objectors(
    cell: &Cell,
    plan: &Proposal,
    late: &BTreeMap<SeatId, LateLog>,
) -> Result<Vec<SeatId>> {
    let Some(source) = plan.succeeds.as_ref().map(|it| it.id()) else { return Ok(Vec::new()) };
    let (plan, mut seats) = (plan.charter.id(), objections(cell, source)?);
    let before = seats.len();
    seats.extend(late.iter().filter(|it| *it.1 == LateLog::MayKeepMore).map(|it| (*it.0, plan)));
    let objectors = seats.iter().filter(|it| it.1 == plan).map(|it| it.0).collect();
    if seats.len() > before {
        Objection { source, seats }.replace(&directory::objection_path(cell))?;
    }
    Ok(objectors)
}

/// Each seat that has stopped a plan to recover `source`, with that plan.
pub(super) fn objections(cell: &Cell, source: CellId) -> Result<BTreeSet<(SeatId, CellId)>> {
    let known = Objection::load_if_there(&directory::objection_path(cell))?;
    Ok(known.filter(|it| it.source == source).map(|it| it.seats).unwrap_or_default())
}

pub(super) fn check_pending_floors(cell: &Cell, plan: &Proposal) -> Result<()> {
    let pending = plan.floors_in_logs()?.orders_to_reach(&plan.charter.floors());
    withdrawals::check(cell, &plan.charter, &pending)
}

/// Fails unless the saved plan stands. Once the holders have confirmed its successor there is no way
/// back, so only then does it matter whether the operator `accepts_loss`.
pub(super) fn check(mesh: &MeshDir, cell: &Cell, accepts_loss: bool) -> Result<()> {
    let directory = directory::read(cell)?;
    // The installation refuses any other, and says why.
    let signed =
        SavedPlan::of(&directory).filter(|it| directory.check_proposal(it.proposal).is_ok());
    let Some(saved) = signed else { return Ok(()) };
    if !directory.has_sent(saved.proposal) {
        check_pending_floors(cell, saved.proposal)?;
    }
    let id = saved.proposal.charter.id();
    let seats = Vec::from_iter(cell.seats.iter().flat_map(|seat| enrolled_seat(mesh, seat)));
    let offers = present_offers(cell, saved.old, &seats, &saved.records.without);
    let late =
        objectors(cell, saved.proposal, &directory.late_logs(&offers, &saved.records.without))?;
    let is_confirmed =
        directory.confirmation.iter().any(|it| it.charter.id() == id && it.is_complete());
    let finding =
        format!("seats {late:?} offer logs that the plan lacks, so it may lose acked writes");
    if late.is_empty() {
        return Ok(());
    } else if is_confirmed && accepts_loss {
        say(format_args!("WARNING: {finding}. Verify every volume of cell {}", cell.name));
        return Ok(());
    }
    let remedy = if is_confirmed {
        "The holders have confirmed its successor, so the cell cannot go back. Keep those seats' files \
         as evidence, activate it with `tallyguard recover --accept-damage`, and verify every volume"
    } else if directory.has_sent(saved.proposal) {
        "Let no holder confirm it. Start every recovery node again, and plan again"
    } else {
        "Plan again"
    };
    bail!("{finding}. {remedy}")
}
