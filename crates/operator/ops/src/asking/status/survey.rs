//! Asking one cell for a signed answer, and its seats for their own word, at the same time.

use super::node_report::{NodeReport, report};
use super::node_views::NodeViews;
use super::unproved::{NoStatus, Probe, SeatReports};
use super::{CellStatus, CellVerdict};
use crate::asking::inquiry::{AnySeat, ask_for_statuses};
use crate::asking::latest::SLOW_LINK;
use crate::asking::seat_line::SeatLine;
use crate::cell::Cell;
use crate::margin_advice;
use crate::waiting::in_parallel;
use std::io::ErrorKind;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};
use tallyguard_control::admin_client::AdminError;
use tallyguard_protocol::admin::{AdminReply, AdminRequest, Review};
use tallyguard_protocol::cell::CellCertificate;
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::ids::{CellId, Hash};
use tallyguard_protocol::status::{CellView, Condition, SeatState};
use tallyguard_protocol::zone_margin::ZoneLayout;
use tallyguard_recovery_rules::Challenge;

/// A node that takes longer to answer counts as down. The cell's answer gets at least as long.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const PROBE_PAUSE: Duration = Duration::from_millis(200);
/// Short, since a firewall that drops UDP makes each probe of a stopped node take this long.
const PARKED_SIGN_TIMEOUT: Duration = Duration::from_millis(600);
/// Slow disks need the time.
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
/// The default while no node claims a majority, so that a dark cell does not hide the others for long.
const UNCLAIMED_TIMEOUT: Duration = Duration::from_secs(5);

/// Waits for a signed answer until `timeout`, or the seats show that none can come.
pub(super) fn survey(
    cell: &Cell,
    charter: Option<&Charter>,
    timeout: Option<Duration>,
) -> CellStatus {
    let lines = Vec::from_iter(cell.seats.iter().map(SeatLine::open));
    let Some(charter) = charter else {
        return summarise(cell, None, &probe_all(cell, &lines), None);
    };
    let (id, longest) = (Some(charter.id()), timeout.unwrap_or(DEFAULT_TIMEOUT).max(PROBE_TIMEOUT));
    let mut last_claim = Instant::now();
    let (is_wanted, (sender, proofs)) = (AtomicBool::new(true), mpsc::channel());
    thread::scope(|scope| {
        let prover = scope.spawn(|| {
            let signer = prove(cell, charter, &lines, longest, || is_wanted.load(Relaxed));
            sender.send(signer).expect("the receiver outlives the scope");
        });
        // The inner option is the identity that has signed.
        let mut outcome = None;
        loop {
            let had_ended = outcome.is_some();
            let probes = probe_all(cell, &lines);
            outcome = outcome.or_else(|| proofs.try_recv().ok());
            let status = summarise(cell, id, &probes, outcome.flatten());
            let is_final = match outcome {
                // The answer may have waited for an election that these probes came too early for.
                Some(Some(_)) => had_ended || status.has_leader(),
                Some(None) => true,
                None => {
                    let reports = SeatReports::new(cell, id, &probes);
                    if reports.claim_a_majority() {
                        last_claim = Instant::now();
                    }
                    !reports.may_yet_be_proved()
                        || (timeout.is_none() && last_claim.elapsed() >= UNCLAIMED_TIMEOUT)
                }
            };
            if is_final {
                is_wanted.store(false, Relaxed);
                prover.thread().unpark();
                return status;
            }
            outcome = outcome.or_else(|| proofs.recv_timeout(PROBE_PAUSE).ok());
        }
    })
}

/// The identity of this cell that answers a fresh challenge. Its leader does so only once it has been
/// activated, and after a round of a majority that ends on their disks.
fn prove(
    cell: &Cell,
    charter: &Charter,
    lines: &[SeatLine],
    timeout: Duration,
    is_wanted: impl Fn() -> bool,
) -> Option<CellId> {
    let nonce = Hash::random();
    let signer = |reply: &AdminReply| {
        let AdminReply::Inspection(answer) = reply else { return None };
        let (signer, seen) = answer.verify(&cell.authority).ok()?;
        (seen.nonce == nonce && is_or_follows(signer, charter)).then(|| signer.id())
    };
    let (mut seats, started) = (AnySeat::new(lines.to_vec()), Instant::now());
    loop {
        let left = timeout.checked_sub(started.elapsed()).filter(|_| is_wanted())?;
        if let Ok(id) = seats.ask(&Challenge::new(nonce).request(), left, &is_wanted, signer) {
            return Some(id);
        }
        // A majority refuses until the activation, which may be about to come.
        thread::park_timeout(PROBE_PAUSE.min(timeout.saturating_sub(started.elapsed())));
    }
}

/// By any one member of the identity `id`, which may lag a little.
pub(super) fn live_volumes(cell: &Cell, id: CellId) -> Option<u64> {
    let request = AdminRequest::Census { nonce: Hash::random() };
    let total = |reply: &AdminReply| {
        let AdminReply::Census(signed) = reply else { return None };
        let (signer, page) = signed.verify(&cell.authority).ok()?;
        (signer.id() == id && page.request == request.hash()).then_some(page.total)
    };
    let mut seats = AnySeat::new(cell.seats.iter().map(SeatLine::open).collect());
    seats.ask(&request, 2 * PROBE_TIMEOUT, || true, total).ok()
}

pub(crate) fn signed_review(cell: &Cell, id: CellId) -> Option<Review> {
    review_signed_by(cell, |signer| signer.id() == id)
}

/// By whichever identity has come after `charter`, if that is out of date.
pub(crate) fn latest_review(cell: &Cell, charter: &Charter) -> Option<Review> {
    review_signed_by(cell, |signer| is_or_follows(signer, charter))
}

/// Nodes that a recovery left behind may still answer, and so may a thief of their secret.
fn is_or_follows(signer: &CellCertificate, charter: &Charter) -> bool {
    signer.lineage == charter.body.rules.lineage() && !charter.predecessors().contains(&signer.id())
}

fn review_signed_by(cell: &Cell, counts: impl Fn(&CellCertificate) -> bool) -> Option<Review> {
    let nonce = Hash::random();
    let review = |reply: &AdminReply| {
        let AdminReply::Review(signed) = reply else { return None };
        let (signer, review) = signed.verify(&cell.authority).ok()?;
        (counts(signer) && review.nonce == nonce).then(|| review.clone())
    };
    let mut seats = AnySeat::new(cell.seats.iter().map(SeatLine::open).collect());
    seats.ask(&AdminRequest::Review { nonce }, SLOW_LINK, || true, review).ok()
}

/// For the error of a command that got no answer. None if some node says that nothing is amiss.
pub(crate) fn why_silent(cell: &Cell, id: CellId) -> Option<String> {
    let probes = probe_all(cell, &Vec::from_iter(cell.seats.iter().map(SeatLine::open)));
    let status = summarise(cell, Some(id), &probes, None);
    let is_unexplained = status.condition == Condition::NoMajority
        && SeatReports::new(cell, Some(id), &probes).claim_a_majority();
    (!is_unexplained).then(|| format!("{}: {}", status.headline().to_lowercase(), status.reason))
}

fn probe_all(cell: &Cell, lines: &[SeatLine]) -> Vec<Probe> {
    let replies = ask_for_statuses(cell, lines, PROBE_TIMEOUT, |_| false);
    in_parallel(lines.iter().zip(&replies), |(line, reply)| {
        match reply.believe_because("the summary weighs it against the others") {
            Ok(AdminReply::Status(status)) => {
                let mut status = (**status).clone();
                line.ask_about_parking(&mut status, PROBE_TIMEOUT);
                Ok(status)
            }
            Err(AdminError::Unreachable(why)) if why.kind() == ErrorKind::ConnectionRefused => {
                match line.shows_a_parked_member(PARKED_SIGN_TIMEOUT) {
                    true => Err(NoStatus::RefusedButParked),
                    false => Err(NoStatus::Refused),
                }
            }
            _ => Err(NoStatus::Silent),
        }
    })
}

/// The mesh directory names `id`, and `signer` has answered a fresh challenge.
pub(super) fn summarise(
    cell: &Cell,
    id: Option<CellId>,
    probes: &[Probe],
    signer: Option<CellId>,
) -> CellStatus {
    let (open, reports) = (signer.is_some() && signer == id, SeatReports::new(cell, id, probes));
    // Without a proof no node speaks for another, except while the cell opens.
    let is_believed = open || reports.verdict() == CellVerdict::Opening;
    let views = NodeViews::new(cell, id, if is_believed { probes } else { &[] });
    let report = |(seat, probe)| report(cell, seat, id, probe, &views);
    let nodes: Vec<NodeReport> = cell.seats.iter().zip(probes).map(report).collect();
    let view = views.witness().map(|(_, view)| view.clone());

    // To be safe, count only the voters that answered here too.
    let is_alive =
        |(node, probe): &(&NodeReport, &Probe)| node.state == SeatState::Voter && probe.is_ok();
    let alive = nodes.iter().zip(probes).filter(is_alive).count() as u8;
    let open_view = view.as_ref().filter(|_| open);
    let margin = open_view.map_or(0, |view| alive.saturating_sub(view.voters / 2 + 1));
    let healthy = open_view.is_some_and(|view| view.healthy && alive >= view.voters)
        && views.granted(|view| view.healthy)
        && views.faults.links.is_empty();
    let failures_tolerated = margin.min(views.failures_tolerated());
    let answers =
        |id| cell.seats.iter().zip(probes).any(|(it, probe)| it.id == id && probe.is_ok());
    let after_zone = |view: &CellView| ZoneLayout::of_view(view, answers).margin_with_spares();
    let witnessed = open_view.map_or(0, after_zone);
    let advise = |view| margin_advice::lines(&ZoneLayout::of_view(view, answers));
    let zone_advice = open_view.filter(|_| healthy).map(advise).unwrap_or_default();
    let (verdict, reason) = match signer {
        None => (reports.verdict(), reports.reason()),
        Some(_) if healthy => (CellVerdict::Healthy, Condition::Open.to_string()),
        Some(_) if open => (CellVerdict::Degraded, Condition::Open.to_string()),
        Some(other) => (
            CellVerdict::Superseded,
            format!(
                "it serves as {other:.16}, so this mesh directory is out of date; restart no node, \
                 and see `tallyguard config merge`"
            ),
        ),
    };
    CellStatus {
        name: cell.name.clone(),
        // Operators copy it to `--identity`, as their word that it is the latest.
        id: id.filter(|_| verdict != CellVerdict::Superseded),
        open,
        healthy,
        failures_tolerated,
        failures_tolerated_after_zone: witnessed
            .min(views.granted(after_zone))
            .min(failures_tolerated),
        zone_advice,
        live_volumes: None,
        placement: None,
        unanswered_orders: Vec::new(),
        lacks: Vec::new(),
        condition: if open { Condition::Open } else { reports.condition() },
        verdict,
        reason,
        covers: cell.seats.iter().map(|seat| seat.id).collect(),
        faulty_links: views.faults.links.into_iter().collect(),
        view,
        nodes,
    }
}
