//! Drafting a plan: finding the identity to recover, and asking the recovery nodes for its logs.

use crate::asking::gaps;
use crate::asking::inquiry::{ask_all_until, with_grace};
use crate::asking::latest;
use crate::cell::{ANSWER_TIMEOUT, Cell};
use crate::files::config::SeatConfig;
use crate::files::document::Document;
use crate::hearsay::Hearsay;
use crate::records::exported;
use crate::records::{directory, floor_records};
use crate::succession::founding::enrolled_seat;
use crate::waiting::{in_parallel, retry};
use crate::{MeshDir, unavailable};
use anyhow::Result;
use serde::Serialize;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::cell::Seat;
use tallyguard_protocol::founding::{DraftError, LogEnd, LogPosition, LogSummary, VerifiedCharter};
use tallyguard_protocol::ids::{Hash, SeatId};
use tallyguard_succession::{CellDirectory, DirectoryChange, PlanOptions, Proposal, SeatOffer};

/// How much longer than the others a seat that is left out may take, to begin its offer.
const NAMED_SEATS: Duration = Duration::from_millis(500);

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
    waiver: bool,
    dry_run: bool,
) -> Result<(CellDirectory, VerifiedCharter)> {
    if !dry_run {
        // A directory that turns out to be old is mended by a merge.
        floor_records::split_single_file(cell)?;
    }
    let directory = with_restriction(cell, directory::read_for_drafting(cell)?)?;
    let source = if waiver { directory.source_under_waiver() } else { directory.source() }?;
    if !dry_run && source.id() != cell.charter()?.id() {
        make_current(cell, &source)?;
    }
    Ok((directory, source))
}

/// The logs may have lost any order, such as the one that restricted the cell.
pub(super) fn with_restriction(cell: &Cell, mut directory: CellDirectory) -> Result<CellDirectory> {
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
    let (directory, source) = take_up_source(cell, options.waiver, dry_run)?;
    let survey = survey(cell, &directory, &source, options, timeout);
    match &survey.plan {
        _ if dry_run && source.id() != cell.charter()?.id() => {}
        Ok(_) if dry_run => {}
        Ok(plan) => plan.replace(&cell.proposal_path())?,
        // The advice would be to restart the nodes, which may be those of a successor that serves.
        Err(_) => _ = latest::check(cell)?,
    }
    if let Some(opened) = survey.opened.as_ref().filter(|_| !dry_run) {
        make_current(cell, opened)?;
    }
    Ok(survey)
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

/// A seat that is left out may have the only log of an acked write. So it is waited out, unless most
/// seats have offered logs or belong to a cell already.
pub(super) fn offers_of(
    cell: &Cell,
    old: &VerifiedCharter,
    seats: &[Seat],
    without: &BTreeSet<SeatId>,
) -> Vec<(SeatId, Result<SeatOffer, String>)> {
    let is_enough = with_grace(NAMED_SEATS, |replies| {
        let is_done = |reply: &AdminReply| match reply {
            AdminReply::Offer(offer) => !offer.statement.unverified().logs.is_empty(),
            other => matches!(other, AdminReply::Refused(_)),
        };
        let mut silent = cell.seats.iter().zip(replies).filter(|(_, reply)| reply.is_none());
        silent.all(|(seat, _)| without.contains(&seat.id))
            && Hearsay::majority(replies.iter().flatten(), replies.len(), is_done)
    });
    let nonce = Hash::random();
    let replies = ask_all_until(cell, &AdminRequest::Offer { nonce }, ANSWER_TIMEOUT, is_enough);
    in_parallel(seats, |seat| {
        let reply = replies.iter().find(|(config, _)| config.id == seat.id);
        let reply = reply.ok_or_else(|| "the config does not list it".to_owned());
        (seat.id, reply.and_then(|(config, reply)| offer_in(reply, nonce, old, (seat, config))))
    })
}

fn offer_in(
    reply: &Hearsay,
    nonce: Hash,
    old: &VerifiedCharter,
    (seat, config): (&Seat, &SeatConfig),
) -> Result<SeatOffer, String> {
    let Some(AdminReply::Offer(offer)) = reply.signed().cloned() else { return Err(reply.note()) };
    let reply = Hearsay::ask(&config.client, &AdminRequest::LogReport, ANSWER_TIMEOUT);
    match reply.signed().cloned() {
        Some(AdminReply::LogReport(report)) => {
            SeatOffer::verify(old, seat, nonce, *offer, *report).map_err(|why| why.to_string())
        }
        _ => Err(format!(
            "it gave no report of its logs ({}); if it runs an earlier release, start it with this one",
            reply.note()
        )),
    }
}

/// `timeout` is for the whole, or a host could give each of many parts at the last moment.
pub(super) fn fetch_logs(
    cell: &Cell,
    offer: &mut SeatOffer,
    timeout: Duration,
) -> Result<(), String> {
    let address = &cell.seat(offer.seat()).map_err(|why| why.to_string())?.client;
    let deadline = Instant::now() + timeout.max(ANSWER_TIMEOUT);
    let left = || deadline.saturating_duration_since(Instant::now());
    offer.fetch_logs(|cargo, number| {
        let part = retry(left(), || {
            let reply = Hearsay::ask(address, &AdminRequest::LogPart { cargo, number }, left());
            match reply.signed() {
                Some(AdminReply::LogPart(part)) => Ok((**part).clone()),
                _ => Err(unavailable!("{}", reply.note())),
            }
        });
        part.map_err(|why| why.to_string())
    })
}
