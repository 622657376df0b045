//! Drafting a plan: finding the identity to recover, and weighing the logs on offer.

use crate::asking::gaps;
use crate::asking::latest;
use crate::cell::Cell;
use crate::files::document::Document;
use crate::records::exported;
use crate::records::{directory, floor_records};
use crate::succession::founding::enrolled_seat;
use crate::succession::offers::{fetch_logs, offers_of, present_offers};
use crate::succession::outdone::{Outdone, keeps_as_much};
use crate::succession::saved_plan::{SavedPlan, check_pending_floors, objections, objectors};
use crate::waiting::{in_parallel, retry};
use crate::{MeshDir, unavailable};
use anyhow::{Result, bail};
use serde::Serialize;
use std::time::Duration;
use tallyguard_protocol::cell::Seat;
use tallyguard_protocol::founding::{
    Charter, DraftError, LogEnd, LogPosition, LogSummary, VerifiedCharter,
};
use tallyguard_protocol::ids::SeatId;
use tallyguard_serve::logging::say;
use tallyguard_succession::{
    CellDirectory, DirectoryChange, PlanOptions, Proposal, SeatOffer, SuccessorVerdict,
};

/// What the recovery nodes found, and the plan that follows from it, if any does.
pub struct Survey {
    pub logs: Vec<FoundLog>,
    /// One line for each seat that has no offer in the plan.
    pub absent: Vec<String>,
    pub warnings: Vec<String>,
    pub plan: Result<Proposal, DraftError>,
    /// What the plan's error leaves unsaid.
    pub advice: Option<String>,
    /// The identity to recover instead, if the logs show one.
    pub opened: Option<VerifiedCharter>,
}

#[derive(Debug, Serialize)]
pub struct FoundLog {
    /// The seat whose disk holds it.
    pub on_seat: SeatId,
    #[serde(flatten)]
    pub position: LogPosition,
    pub volumes: u64,
    /// It is just what its member sealed as it stopped for good.
    pub ended: bool,
}

/// Finds the identity to recover, and unless this is a dry run, makes it the current one.
pub fn take_up_source(
    cell: &Cell,
    options: &PlanOptions,
    dry_run: bool,
) -> Result<(CellDirectory, VerifiedCharter)> {
    if !dry_run {
        // A directory that turns out to be old is mended by a merge.
        floor_records::split_single_file(cell)?;
    }
    let directory = with_restriction(cell, directory::read_for_drafting(cell)?)?;
    let source = directory.presumed_source(options.waiver)?;
    if source.id() == cell.charter()?.id() {
        return Ok((directory, source));
    }
    if !options.accept_damage
        && let Some(finding) = weigh(cell, &directory, &source, options)?
    {
        if !dry_run {
            finding.note(cell, source.id())?;
        }
        bail!(
            "the cell would go on from its successor {:.16}, but the old logs may hold more than \
             that one began with, so acked writes may be lost. If it never served, delete the \
             cell's confirmation.json and refusal files, and have the next plan signed by a quorum \
             of holders who have not confirmed it. If there is none, add --accept-damage",
            source.id()
        );
    }
    if !dry_run {
        make_current(cell, &source)?;
    }
    Ok((directory, source))
}

/// What speaks against going on from `successor`, on file or on offer.
fn weigh(
    cell: &Cell,
    directory: &CellDirectory,
    successor: &Charter,
    options: &PlanOptions,
) -> Result<Option<Outdone>> {
    let id = successor.id();
    let Some(old) = directory.current.as_ref().filter(|_| !directory.has_chosen(id)) else {
        return Ok(None);
    };
    let verdict = match objections(cell, old.id())?.iter().any(|it| it.1 == id) {
        true => Some(SuccessorVerdict::Outdone),
        false => {
            let offers = present_offers(cell, old, &options.seats, &options.without);
            directory.weigh_successor(successor, &offers)
        }
    };
    Ok(match (Outdone::of(cell, id)?, verdict) {
        (None | Some(Outdone::InDoubt), Some(verdict)) => match verdict {
            SuccessorVerdict::BorneOut => None,
            SuccessorVerdict::InDoubt => Some(Outdone::InDoubt),
            SuccessorVerdict::Outdone => Some(Outdone::Refused),
        },
        (Some(Outdone::Kept), _) => None,
        (on_file, _) => on_file,
    })
}

/// If `plan` has read the logs of an outdone successor, and they show that it never served, goes back
/// to that one's source. Nothing else shows it: old logs may outlive a successor's activation.
fn settle_outdone_source(
    cell: &Cell,
    directory: &CellDirectory,
    plan: &Proposal,
    accepts_loss: bool,
) -> Result<()> {
    let id = cell.charter()?.id();
    let verdict = Outdone::of(cell, id)?.filter(|_| !directory.has_chosen(id));
    let Some(Outdone::BeingRead { source }) = verdict else { return Ok(()) };
    if plan.reads_an_activation() {
        say(format_args!(
            "WARNING: {id:.16} has served, so the cell cannot go back, though the logs of {:.16} may \
             hold acked writes that it lacks. Verify every volume of cell {}",
            source.id(),
            cell.name
        ));
        return Ok(());
    }
    if plan.damaged_logs().is_empty() && plan.withheld.is_empty() {
        let source = source.into_verified(&directory.rules.origin())?;
        // In this order, a crash only has the logs read again.
        make_current(cell, &source)?;
        Outdone::NeverServed.note(cell, id)?;
        return Err(unavailable!(
            "the logs of {id:.16} show that it never served, and those of {:.16} hold more, so that is \
             the identity to recover. Copy {:?} to each node's machine, start every recovery node \
             again, and run this again",
            source.id(),
            cell.charter_path()
        ));
    }
    if !accepts_loss {
        bail!(
            "{id:.16} may have served, but the logs of {:.16} may hold acked writes that it lacks. Go \
             on from it with --accept-damage, and verify every volume. Or, if it never served, have \
             its seats hand over sound logs that show it, and run this again",
            source.id()
        );
    }
    Ok(())
}

/// A seat that has stopped one plan stops every other that has no log of it, unless it is named.
fn check_objectors_are_heard(
    cell: &Cell,
    source: &Charter,
    logs: &[FoundLog],
    options: &PlanOptions,
) -> Result<()> {
    for (seat, _) in objections(cell, source.id())? {
        let is_awaited =
            options.seats.iter().any(|it| it.id == seat) && !options.without.contains(&seat);
        if is_awaited && logs.iter().all(|log| log.on_seat != seat) {
            bail!(
                "seat {seat} has offered a log that may hold acked writes which the others lack, and \
                 now offers none. Put its disk back, and start its recovery node again. Or do without \
                 that log, with `--without {seat}`"
            );
        }
    }
    Ok(())
}

/// The logs may have lost any order, such as the one that restricted the cell.
fn with_restriction(cell: &Cell, mut directory: CellDirectory) -> Result<CellDirectory> {
    exported::check_is_whole(cell.mesh_path())?;
    if gaps::is_one_of_several(&MeshDir::open(cell.mesh_path())?, cell)? {
        directory.floors.await_entries();
    }
    Ok(directory)
}

fn make_current(cell: &Cell, source: &VerifiedCharter) -> Result<()> {
    directory::write(cell, DirectoryChange::Floors(&source.floors()))?;
    directory::write(cell, DirectoryChange::Current(source))
}

/// Surveys the recovery nodes. Unless this is a dry run, it writes the plan if there is one, or
/// makes [`Survey::opened`] current.
pub fn draft(
    cell: &Cell,
    options: &PlanOptions,
    dry_run: bool,
    timeout: Duration,
) -> Result<Survey> {
    let (directory, source) = take_up_source(cell, options, dry_run)?;
    let mut options = options.clone();
    for sent in &directory.sent {
        if matches!(Outdone::of(cell, sent.id())?, Some(Outdone::NeverServed)) {
            options.outdone.push(sent.id());
        }
    }
    let mut survey = survey(cell, &directory, &source, &options, timeout);
    let has_no_way_back = |successor: &Charter| match &survey.plan {
        Ok(plan) => options.waiver && !keeps_as_much(&plan.charter, successor),
        Err(_) => survey.opened.as_ref().is_some_and(|it| it.id() == successor.id()),
    };
    let is_of_source =
        |it: &Charter| it.body.recovery.as_ref().is_some_and(|it| it.from == source.id());
    let mut given_up = directory.sent.iter().filter(|it| options.outdone.contains(&it.id()));
    if let Some(id) = given_up.find(|it| is_of_source(it) && has_no_way_back(it)).map(|it| it.id())
    {
        if !options.accept_damage {
            bail!(
                "{id:.16} never served, but the old logs now on offer may hold less than it began \
                 with. Bring back those that it was planned from. Or go on from it with \
                 --accept-damage, and verify every volume"
            );
        }
        if !dry_run {
            Outdone::Kept.note(cell, id)?;
        }
        options.outdone.retain(|&it| it != id);
        survey = self::survey(cell, &directory, &source, &options, timeout);
    }
    if let Ok(plan) = &survey.plan {
        if !dry_run {
            settle_outdone_source(cell, &directory, plan, options.accept_damage)?;
        }
        check_objectors_are_heard(cell, &source, &survey.logs, &options)?;
        check_pending_floors(cell, plan)?;
    }
    match &survey.plan {
        _ if dry_run && source.id() != cell.charter()?.id() => {}
        Ok(_) if dry_run => {}
        Ok(plan) => plan.replace(&cell.proposal_path())?,
        // The advice would be to restart the nodes, which may be those of a successor that serves.
        Err(_) => _ = latest::check(cell)?,
    }
    if let Some(opened) = survey.opened.as_ref().filter(|_| !dry_run) {
        if weigh(cell, &directory, opened, &options)?.is_some() {
            Outdone::BeingRead { source: Box::new(Charter::clone(&source)) }
                .note(cell, opened.id())?;
        }
        make_current(cell, opened)?;
    }
    Ok(survey)
}

/// Drafts again with the `asked` options, if the saved plan has not been sent, and the logs on offer,
/// the seats or the pending floors have changed. A new plan replaces it.
pub fn redraft(cell: &Cell, mut asked: PlanOptions, timeout: Duration) -> Result<Option<Survey>> {
    let directory = with_restriction(cell, directory::read(cell)?)?;
    let saved = SavedPlan::of(&directory).filter(|it| !directory.has_sent(it.proposal));
    let Some(SavedPlan { proposal, records, old }) = saved else { return Ok(None) };
    let mut offers = present_offers(cell, old, &asked.seats, &records.without);
    for offer in offers.iter_mut().filter(|it| proposal.withheld.contains(&it.seat())) {
        // The plan already warns of a seat that goes on withholding them.
        fetch_logs(cell, offer, timeout).ok();
    }
    let on_offer = directory.late_logs(&offers, &asked.without);
    let mut late = objectors(cell, proposal, &on_offer)?;
    late.retain(|seat| !on_offer.contains_key(seat));
    late.extend(on_offer.keys());
    let mut owed = proposal.floors_in_logs()?;
    owed.raise_to(&directory.floors);
    if late.is_empty() && asked.seats == records.seats && owed.cover(&proposal.charter.floors()) {
        return check_pending_floors(cell, proposal).map(|()| None);
    }
    let is_listed = |id: SeatId, seats: &[Seat]| seats.iter().any(|seat| seat.id == id);
    let stays_out = |&&seat: &&SeatId| {
        let withholds = on_offer.contains_key(&seat) && proposal.withheld.contains(&seat);
        (!late.contains(&seat) || withholds)
            && is_listed(seat, &asked.seats) == is_listed(seat, &records.seats)
    };
    asked.without.extend(records.without.iter().filter(stays_out));
    asked.cleared.extend(&proposal.cleared);
    asked.outdone.extend(&records.abandoned);
    asked.waiver |= proposal.charter.has_waiver();
    let survey = survey(cell, &directory, old, &asked, timeout);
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
        check_objectors_are_heard(cell, old, &survey.logs, &asked)?;
        check_pending_floors(cell, fresh)?;
        fresh.replace(&cell.proposal_path())?;
    }
    Ok(Some(survey))
}

pub fn options(
    mesh: &MeshDir,
    cell: &Cell,
    without: &[SeatId],
    waiver: bool,
) -> Result<PlanOptions> {
    let seats = cell.seats.iter().map(|seat| enrolled_seat(mesh, seat)).collect::<Result<_>>()?;
    Ok(PlanOptions {
        seats,
        without: without.iter().copied().collect(),
        waiver,
        ..PlanOptions::default()
    })
}

/// Asks the nodes that were started to recover `old`. It changes nothing, and waits up to `timeout`
/// for each seat that is not left out.
pub fn survey(
    cell: &Cell,
    directory: &CellDirectory,
    old: &VerifiedCharter,
    options: &PlanOptions,
    timeout: Duration,
) -> Survey {
    let mut answers = Vec::new();
    // Whatever has come when the time is up is all that the plan has.
    let _ = retry(timeout, || {
        answers = offers_of(cell, old, &options.seats, &options.without);
        match answers.iter().all(|(seat, offer)| offer.is_ok() || options.without.contains(seat)) {
            true => Ok(()),
            false => Err(unavailable!("some are absent")),
        }
    });
    let (mut offers, mut absent) = (Vec::new(), Vec::new());
    for (seat, answer) in answers {
        match answer {
            Ok(offer) => offers.push(offer),
            Err(why) => absent.push(format!("seat {seat}: {why}")),
        }
    }
    let is_named =
        |it: &&mut SeatOffer| options.without.contains(&it.seat()) && !it.offer().logs.is_empty();
    let withheld = in_parallel(offers.iter_mut().filter(is_named), |offer| {
        let (seat, why) = (offer.seat(), fetch_logs(cell, offer, timeout).err()?);
        Some(format!("seat {seat}: it did not hand over its logs within --timeout ({why})"))
    });
    let drafted = directory.plan(old, options, &offers);
    absent.extend(drafted.set_aside.iter().map(|(seat, why)| format!("seat {seat}: {why}")));
    absent.extend(withheld.into_iter().flatten());
    let warning =
        |(seat, later): &(_, _)| format!("seat {seat} holds logs of a later identity, {later}");
    let logs = offers.iter().flat_map(|offer| {
        let found = |(log, end): (&LogSummary, &LogEnd)| FoundLog {
            on_seat: offer.seat(),
            position: log.position,
            volumes: log.volumes,
            ended: end.is_ended,
        };
        offer.reported().logs().map(found)
    });
    let warnings = drafted.later.iter().map(warning).collect();
    let (plan, opened) = (drafted.plan, drafted.opened);
    let advice = drafted.doubted.map(advise_on_a_doubted_revocation);
    Survey { logs: logs.collect(), absent, warnings, plan, advice, opened }
}

/// Only the operator knows if the order was meant: whatever says that it is void, a thief can forge.
fn advise_on_a_doubted_revocation(seat: SeatId) -> String {
    format!(
        "No log knows that revocation to be committed, and this directory does not have it. Bring \
         in another seat's log, which may show that it is void. Failing that, and only if you \
         withdrew it and still trust the machine, plan with --revocation-withdrawn {seat}. That \
         helps only if the seat's own log went on without the order."
    )
}
