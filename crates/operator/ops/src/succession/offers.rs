//! Asking the recovery nodes for their offers and their logs.

use crate::asking::inquiry::{ask_all_until, with_grace};
use crate::cell::{ANSWER_TIMEOUT, Cell};
use crate::files::config::SeatConfig;
use crate::hearsay::Hearsay;
use crate::unavailable;
use crate::waiting::{in_parallel, retry};
use std::collections::BTreeSet;
use std::time::{Duration, Instant};
use tallyguard_daemon::logging::say;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::cell::Seat;
use tallyguard_protocol::founding::VerifiedCharter;
use tallyguard_protocol::ids::{Hash, SeatId};
use tallyguard_recovery_rules::SeatOffer;

/// How much longer than the others a seat that is left out may take, to begin its offer.
const NAMED_SEATS: Duration = Duration::from_millis(500);

/// A seat that is left out may have the only log of an acked write. So it is waited out, unless most
/// seats have offered logs.
pub(super) fn offers_of(
    cell: &Cell,
    old: &VerifiedCharter,
    seats: &[Seat],
    without: &BTreeSet<SeatId>,
) -> Vec<(SeatId, Result<SeatOffer, String>)> {
    let is_enough = with_grace(NAMED_SEATS, |replies| {
        let has_logs = |reply: &AdminReply| matches!(reply, AdminReply::Offer(offer) if !offer.statement.unverified().logs.is_empty());
        let mut silent = cell.seats.iter().zip(replies).filter(|(_, reply)| reply.is_none());
        silent.all(|(seat, _)| without.contains(&seat.id))
            && Hearsay::majority(replies.iter().flatten(), replies.len(), has_logs)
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

/// Those that the `seats` make now, with no second try. A seat that was left out may be back, so none
/// is hurried. The operator is told why each of the `missed` seats has made none.
pub(super) fn present_offers(
    cell: &Cell,
    old: &VerifiedCharter,
    seats: &[Seat],
    missed: &BTreeSet<SeatId>,
) -> Vec<SeatOffer> {
    let mut offers = Vec::new();
    for (seat, answer) in offers_of(cell, old, seats, &BTreeSet::new()) {
        match answer {
            Ok(offer) => offers.push(offer),
            Err(why) if missed.contains(&seat) => {
                say(format_args!("note: seat {seat} of cell {} makes no offer: {why}", cell.name))
            }
            Err(_) => {}
        }
    }
    offers
}
