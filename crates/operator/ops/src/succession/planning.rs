//! Drafting a plan: finding the identity to recover, and weighing the logs on offer.

use crate::asking::{gateway_word, latest};
use crate::cell::Cell;
use crate::files::document::Document;
use crate::policy::zones;
use crate::records::{directory, floor_records, generations};
use crate::succession::founding::enrolled_seat;
use crate::succession::offers::{fetch_logs, offers_of, present_offers};
use crate::succession::saved_plan::{
    SavedPlan, check_pending_floors, has_only_owed_floors, objectors, with_restriction,
};
use crate::succession::unfinished::{check_successor, go_back, is_dead_end, started_successor};
use crate::succession::{foreign_floors, lost_orders};
use crate::waiting::{in_parallel, retry};
use crate::{MeshDir, unavailable};
use anyhow::{Result, bail};
use serde::Serialize;
use std::collections::BTreeSet;
use std::time::Duration;
use tallyguard_protocol::cell::Seat;
use tallyguard_protocol::founding::{DraftError, LogEnd, LogPosition, LogSummary, VerifiedCharter};
use tallyguard_protocol::ids::{CellId, SeatId};
use tallyguard_recovery_rules::{
    CellDirectory, DirectoryChange, Objection, PlanOptions, Proposal, SeatOffer,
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
    /// The earlier successors whose own logs are there.
    started: Vec<CellId>,
    objections: Vec<Objection>,
    /// Those that the cell was founded with, and those in any log on offer.
    zones: BTreeSet<String>,
}

impl Survey {
    /// Notes what the logs have shown against earlier plans, since they may go off offer.
    pub fn keep_objections(&self, cell: &Cell) -> Result<()> {
        directory::keep_objections(cell, &self.objections)
    }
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
    timeout: Duration,
) -> Result<(CellDirectory, VerifiedCharter)> {
    if !dry_run {
        // A directory that turns out to be old is mended by a merge.
        floor_records::split_single_file(cell)?;
    }
    go_back(cell, options, dry_run)?;
    let directory = with_restriction(cell, directory::read_for_drafting(cell)?)?;
    let (mut source, current) = (directory.presumed_source(options.waiver)?, cell.charter()?.id());
    let leads_to_it =
        |id| id == current || id == source.id() || source.predecessors().contains(&id);
    if let Some(named) = options.go_on_from.filter(|&it| !leads_to_it(it)) {
        if source.id() != current {
            bail!(
                "the successor of cell {} is {:.16}, and not {named:.16}. Run this command without \
                 --go-on-from",
                cell.name,
                source.id()
            );
        }
        source = started_successor(cell, &directory, named, options)?;
    }
    if source.id() == current || is_dead_end(cell, &directory, &source, options)? {
        let current = cell.verified_charter()?;
        lost_orders::check(cell, &directory, &current)?;
        return Ok((directory, current));
    }
    check_successor(cell, &directory, &source, options, dry_run, timeout)?;
    if !dry_run {
        make_current(cell, &source)?;
    }
    Ok((directory, source))
}

/// Weighs a `fresh` plan against all that was on offer before. A seat that has stopped one plan stops
/// every other that has no log of it, unless it is named.
fn check_fresh_plan(
    cell: &Cell,
    directory: &CellDirectory,
    fresh: &Proposal,
    Survey { logs, started, zones, .. }: &Survey,
    options: &PlanOptions,
) -> Result<()> {
    let source = fresh.succeeds.as_ref().map(|it| it.id());
    for seat in directory.objections.iter().filter(|it| Some(it.source) == source).map(|it| it.seat)
    {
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
    directory.check_is_no_setback(fresh, started, options)?;
    zones::check_successor(cell, &options.seats, zones)?;
    check_pending_floors(cell, fresh)?;
    if !options.other_cells_differ {
        foreign_floors::check(cell, &fresh.charter)?;
    }
    gateway_word::check_none_reaches(cell)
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
    let (directory, source) = take_up_source(cell, options, dry_run, timeout)?;
    let survey = survey(cell, &directory, &source, options, timeout);
    if !dry_run {
        survey.keep_objections(cell)?;
    }
    if let Ok(plan) = &survey.plan {
        check_fresh_plan(cell, &directory, plan, &survey, options)?;
    }
    match &survey.plan {
        _ if dry_run && source.id() != cell.charter()?.id() => {}
        Ok(_) if dry_run => {}
        Ok(plan) => plan.replace(&cell.proposal_path())?,
        // The advice would be to restart the nodes, which may be those of a successor that serves.
        Err(_) => _ = latest::check(cell)?,
    }
    if let Some(opened) = survey.opened.as_ref().filter(|_| !dry_run) {
        let directory = CellDirectory { current: Some(source), ..directory };
        check_successor(cell, &directory, opened, options, dry_run, timeout)?;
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
    let on_offer = directory.late_logs(proposal, &offers, &asked.without);
    let mut late = objectors(cell, &directory, proposal, &on_offer)?;
    late.retain(|seat| !on_offer.contains_key(seat));
    let successors = directory.late_successors(proposal, &offers, &asked.without);
    late.extend(BTreeSet::from_iter(on_offer.keys().chain(successors.iter().map(|it| &it.0))));
    if late.is_empty()
        && asked.seats == records.seats
        && has_only_owed_floors(&directory, proposal)?
    {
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
    // The plan may have given one up only because its files were not there.
    let stays_abandoned = |id: &&CellId| successors.iter().all(|(_, later)| !later.is(**id));
    asked.abandon.extend(records.abandoned.iter().filter(stays_abandoned));
    asked.waiver |= proposal.charter.has_waiver();
    let survey = survey(cell, &directory, old, &asked, timeout);
    survey.keep_objections(cell)?;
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
        check_fresh_plan(cell, &directory, fresh, &survey, &asked)?;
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
        generation_in_the_mesh: generations::highest_ever(mesh)?,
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
    let advice = match plan {
        Err(DraftError::NoLogs | DraftError::TooFewLogs(_))
            if directory.source_before(old.id()).is_some() =>
        {
            Some(format!(
                "First check that every seat's disk is mounted. Then, if no quorum of the holders has \
                 confirmed this identity, `--abandon {}` goes back to the logs that it was planned from. \
                 If one has, have every holder run `root report`.",
                old.id()
            ))
        }
        Err(DraftError::NoLogs | DraftError::TooFewLogs(_))
            if old.body.recovery.is_some() && !directory.activated.contains(&old.id()) =>
        {
            Some(
                "If a seat's disk was changed after this successor started, its log may be on the disk \
                 that the seat had then. Put that disk back, and start the recovery node again."
                    .into(),
            )
        }
        _ => drafted.doubted.map(advise_on_a_doubted_revocation),
    };
    let started = directory.started(old, &Vec::from_iter(&offers)).map(|it| it.id()).collect();
    let objections = directory.objections_from(old, &offers);
    let logged = offers.iter().flat_map(|it| &it.offer().logs).flat_map(|log| &log.seats);
    let zones = old.body.rules.seats.iter().chain(logged).map(|seat| seat.zone.clone()).collect();
    let logs = logs.collect();
    Survey { logs, absent, warnings, plan, advice, opened, started, objections, zones }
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
