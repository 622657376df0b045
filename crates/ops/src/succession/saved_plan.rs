//! Before each step, a saved plan is weighed against the logs that are on offer now.

use super::planning::{self, Survey};
use crate::cell::Cell;
use crate::files::document::Document;
use crate::records::directory;
use anyhow::{Result, bail};
use std::time::Duration;
use tallyguard_protocol::founding::{OperatorRecords, VerifiedCharter};
use tallyguard_succession::{CellDirectory, LateLog, PlanOptions, Proposal, SeatOffer};

struct SavedPlan<'a> {
    proposal: &'a Proposal,
    records: &'a OperatorRecords,
    old: &'a VerifiedCharter,
}

impl<'a> SavedPlan<'a> {
    fn of(directory: &'a CellDirectory) -> Option<Self> {
        let proposal = directory.saved_plan().filter(|it| !it.is_plan_of_earlier_release())?;
        let (records, old) = (proposal.charter.operator_records()?, directory.current.as_ref()?);
        Some(Self { proposal, records, old })
    }

    fn present_offers(&self, cell: &Cell) -> Vec<SeatOffer> {
        let OperatorRecords { seats, without, .. } = self.records;
        let answers = planning::offers_of(cell, self.old, seats, without);
        answers.into_iter().filter_map(|(_, offer)| offer.ok()).collect()
    }
}

/// Drafts again with the `asked` options, if the saved plan has not been sent and no longer stands.
/// A new plan replaces it.
pub fn redraft(cell: &Cell, mut asked: PlanOptions, timeout: Duration) -> Result<Option<Survey>> {
    let directory = planning::with_restriction(cell, directory::read(cell)?)?;
    let saved = SavedPlan::of(&directory).filter(|it| !directory.has_sent(it.proposal));
    let Some(saved @ SavedPlan { proposal, records, old }) = saved else { return Ok(None) };
    let mut offers = saved.present_offers(cell);
    for offer in offers.iter_mut().filter(|it| proposal.withheld.contains(&it.seat())) {
        // The plan already warns of a seat that goes on withholding them.
        planning::fetch_logs(cell, offer, timeout).ok();
    }
    let late = Vec::from_iter(directory.late_logs(&offers, &asked.without).into_keys());
    if late.is_empty() {
        return Ok(None);
    }
    let stays_out = |seat: &&_| !late.contains(seat) || proposal.withheld.contains(seat);
    asked.without.extend(records.without.iter().filter(stays_out));
    asked.cleared.extend(&proposal.cleared);
    asked.waiver |= proposal.charter.has_waiver();
    let survey = planning::survey(cell, &directory, old, &asked, timeout);
    if let Ok(fresh) = &survey.plan {
        let mut lost = fresh.seats_lost_since(proposal);
        lost.retain(|seat| !late.contains(seat));
        if !lost.is_empty() {
            bail!(
                "seats {late:?} offer logs that the saved plan lacks, but seats {lost:?} no longer \
                 offer those that it has. Bring them back, or do without them by running \
                 `tallyguard recover plan`"
            );
        }
        fresh.replace(&cell.proposal_path())?;
    }
    Ok(Some(survey))
}

/// Fails unless the saved plan stands. Once a holder has confirmed its successor there is no way
/// back, so only then does it matter whether the operator `accepts_loss`.
pub(super) fn check(cell: &Cell, accepts_loss: bool) -> Result<()> {
    let directory = directory::read(cell)?;
    // The installation refuses any other, and says why.
    let signed =
        SavedPlan::of(&directory).filter(|it| directory.check_proposal(it.proposal).is_ok());
    let Some(saved) = signed else { return Ok(()) };
    let id = saved.proposal.charter.id();
    let mut late = directory.late_logs(&saved.present_offers(cell), &saved.records.without);
    late.retain(|_, log| *log == LateLog::MayKeepMore);
    let late = Vec::from_iter(late.into_keys());
    let is_confirmed =
        directory.confirmation.iter().any(|it| it.charter.id() == id && it.signatures() > 0);
    if late.is_empty() || (is_confirmed && accepts_loss) {
        return Ok(());
    }
    let remedy = if is_confirmed {
        "A holder has confirmed its successor, so the cell cannot go back. Keep those seats' files \
         as evidence, activate it with `tallyguard recover --accept-damage`, and verify every volume"
    } else if directory.has_sent(saved.proposal) {
        "Let no holder confirm it. Start every recovery node again, and plan again"
    } else {
        "Plan again"
    };
    bail!("seats {late:?} offer logs that the plan lacks, so it may lose acked writes. {remedy}")
}
