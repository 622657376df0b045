//! How far a recovery has come. Hosts can lie about it, which only suggests a step that is refused.

use crate::asking::leader::Leader;
use crate::asking::recovery::Statuses;
use crate::cell::Cell;
use crate::records::directory;
use crate::unavailable;
use anyhow::{Result, bail};
use std::time::Duration;
use tallyguard_daemon::logging::say;
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::ids::{MemberId, SeatId};
use tallyguard_recovery_rules::{CellDirectory, Proposal, SuccessionError};

/// How long a cell is given to show that it serves.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// The same for one that shows a majority, whose disks may be slow, unless the caller has less time.
const SLOW_ANSWER_TIMEOUT: Duration = Duration::from_secs(60);
/// No seat's word shows how many voters there are, and there are at least three.
const SMALLEST_MAJORITY: usize = 2;

pub enum NextStep {
    /// This identity serves.
    Nothing(Box<Charter>),
    /// These seats say that they still run the identity to be recovered.
    Halt(Vec<SeatId>),
    Plan,
    SignPlan(Box<Charter>),
    Apply,
}

/// A plan on file is kept only if it leaves out the seats in `without`, and has any `waiver` asked for.
pub fn next_step(
    cell: &Cell,
    without: &[SeatId],
    waiver: bool,
    timeout: Duration,
) -> Result<NextStep> {
    // Hosts can claim a majority, so all the waits for its proof share this.
    let patience = std::cell::Cell::new(timeout.clamp(ANSWER_TIMEOUT, SLOW_ANSWER_TIMEOUT));
    let patience = || patience.replace(ANSWER_TIMEOUT);
    let (directory, current) = (directory::read(cell)?, cell.verified_charter()?);
    let mut nodes = Statuses::ask(cell, without);
    let proposal = directory.proposal.as_ref();
    if let Some(proposal) = proposal.filter(|it| is_as_asked(cell, it, without, waiver))
        && let Some(step) = step_for(&directory, proposal)
    {
        let can_go_on = |nodes: &Statuses| {
            has_its_launches(proposal, |member| nodes.runs(member))
                || has_opened(cell, &proposal.charter, nodes, patience)
        };
        if can_go_on(&nodes) {
            return Ok(step);
        }
        nodes = Statuses::ask_patiently(cell, without);
        if can_go_on(&nodes) {
            return Ok(step);
        }
    }
    let mut members = nodes.members_of(current.id());
    if members.is_empty() {
        return Ok(NextStep::Plan);
    }
    let mut leader = Leader::of(cell.clone(), ANSWER_TIMEOUT)?;
    if leader.challenge(&current).is_ok() {
        return nothing_to_do(cell, &directory, &current);
    } else if leader.has_a_majority() {
        let serves = nodes.awaiting_activation(current.id()).is_empty()
            && Leader::of(cell.clone(), patience())?.challenge(&current).is_ok();
        return if serves {
            nothing_to_do(cell, &directory, &current)
        } else {
            Ok(NextStep::Apply)
        };
    }
    nodes.check_majority_is_lost(cell)?;
    // A host can say for ever that its node still runs.
    members.retain(|seat| !without.contains(seat));
    // Beside dead spares, a majority of the voters is none of the seats.
    let mut linked = nodes.linked_to_a_majority();
    linked.retain(|seat| members.contains(seat));
    if linked.len() >= SMALLEST_MAJORITY {
        return Err(unavailable!(
            "seats {linked:?} of cell {} say that they have links to a majority. Stop no node, since \
             its memory may be the only copy of the state. Mend what `tallyguard status` names, and \
             the cell resumes. Only if you know that their hosts lie, name them with --without",
            cell.name
        ));
    }
    Ok(if members.is_empty() { NextStep::Plan } else { NextStep::Halt(members) })
}

/// All is not well if the `serving` identity has a confirmed successor.
fn nothing_to_do(cell: &Cell, directory: &CellDirectory, serving: &Charter) -> Result<NextStep> {
    let serves = serving.id();
    if let Some(successor) = directory.source().ok().filter(|it| it.id() != serves) {
        bail!(
            "cell {} serves as {serves:.16}, but a holder has confirmed its successor {:.16}, which \
             lacks all that the cell acks now. Make sure that none of that one's nodes runs. If it \
             never served, delete the cell's proposal.json, confirmation.json and refusal files, \
             and have each holder who confirmed it delete its record and run `root enrol`",
            cell.name,
            successor.id()
        );
    }
    Ok(NextStep::Nothing(Box::new(serving.clone())))
}

/// The step for the plan on file, if that will do in place of `fresh`. Its nodes may have given no
/// status, and have made offers since.
pub fn step_instead_of(cell: &Cell, fresh: &Proposal) -> Result<Option<NextStep>> {
    let directory = directory::read(cell)?;
    let without =
        Vec::from_iter(fresh.charter.operator_records().iter().flat_map(|it| &it.without).copied());
    let has_offered =
        |member| fresh.offers.iter().any(|it| it.token.unverified().key.member_id() == member);
    let will_do = |saved: &&Proposal| {
        is_as_asked(cell, saved, &without, fresh.charter.has_waiver())
            && has_its_launches(saved, has_offered)
    };
    Ok(directory.proposal.as_ref().filter(will_do).and_then(|saved| step_for(&directory, saved)))
}

/// How many roots have signed the plan on file, if there is one.
pub fn signatures_on_file(cell: &Cell) -> Result<Option<usize>> {
    let count = |it: Proposal| it.charter.certificate.count_signers(&cell.authority.roots);
    Ok(directory::read(cell)?.proposal.map(count))
}

fn is_as_asked(cell: &Cell, proposal: &Proposal, without: &[SeatId], waiver: bool) -> bool {
    let Some(records) = proposal.charter.operator_records() else { return false };
    let logs = || proposal.offers.iter().flat_map(|offer| &offer.statement.unverified().logs);
    // A plan does not list a seat that had been removed, since it has no part anyway.
    let was_removed = |id: SeatId| {
        logs().flat_map(|log| &log.detail).any(|log| log.retired.contains(&id))
            && records.seats.iter().all(|seat| seat.id != id)
            && cell.seat(id).is_err()
    };
    without.iter().all(|&seat| records.without.contains(&seat) || was_removed(seat))
        && (proposal.charter.has_waiver() || !waiver)
}

/// Whether the launches that a plan needs still run: all that it reads tips from, and a majority.
fn has_its_launches(proposal: &Proposal, runs: impl Fn(MemberId) -> bool) -> bool {
    let body = &proposal.charter.body;
    let plan = body.recovery.iter().flat_map(|plan| &plan.detail);
    let readers = plan.flat_map(|plan| &plan.tips).map(|&(reader, _)| reader);
    let mut needed =
        readers.filter(|&it| !proposal.carries_logs_of(it)).chain([body.bootstrap_node]);
    let founders = body.founders.iter().filter(|founder| runs(founder.member)).count();
    2 * founders > body.founders.len() && needed.all(runs)
}

fn has_opened(
    cell: &Cell,
    plan: &Charter,
    nodes: &Statuses,
    patience: impl Fn() -> Duration,
) -> bool {
    let (members, mut linked) = (nodes.members_of(plan.id()), nodes.linked_to_a_majority());
    linked.retain(|seat| members.contains(seat));
    let is_claimed = linked.len() >= SMALLEST_MAJORITY;
    let timeout = if is_claimed { patience() } else { ANSWER_TIMEOUT };
    let is_proved = !members.is_empty()
        && Leader::of_identity(cell.clone(), plan.id(), timeout).has_a_majority();
    if is_claimed && !is_proved {
        say(format_args!(
            "note: seats {linked:?} say that the successor has a majority, but have not proved that in \
             {} s. If the disks are slow, restart no node, and run this again with a longer --timeout",
            timeout.as_secs()
        ));
    }
    is_proved
}

/// None if the proposal has been overtaken, so that a new one is needed.
fn step_for(directory: &CellDirectory, proposal: &Proposal) -> Option<NextStep> {
    let charter = &proposal.charter;
    let is_up_to_date = directory.check_is_up_to_date(charter).is_ok();
    match directory.check_proposal(proposal) {
        Ok(_) if is_up_to_date || directory.is_confirmed(charter.id()) => Some(NextStep::Apply),
        Err(SuccessionError::NotSigned(_)) if is_up_to_date && !directory.is_refused(proposal) => {
            Some(NextStep::SignPlan(Box::new(charter.clone())))
        }
        _ => None,
    }
}
