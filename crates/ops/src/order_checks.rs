//! What a cell's signed view says of an order, before it is sent and after it is accepted.

use crate::invalid;
use anyhow::{Context, Result};
use tallyguard_protocol::admin::Review;
use tallyguard_protocol::authority::Delegation;
use tallyguard_protocol::ids::SeatId;
use tallyguard_protocol::order::{Action, OrderRefused};
use tallyguard_protocol::status::{CellView, SeatState, SeatView};

/// Marks the error of an order that no host has seen, and that will not be sent.
#[derive(Debug, thiserror::Error)]
#[error("the order was not sent")]
pub(crate) struct NotSent;

/// Refuses an order for which the cell would sign no receipt, or that would strand a node.
pub(crate) fn check(action: &Action, signer: &Delegation, view: &CellView) -> Result<()> {
    if signer.serial < view.signer_floor {
        return Err(OrderRefused::SignerRetired).context(NotSent);
    }
    check_running_nodes(action, view).context(NotSent)
}

/// The cell would accept such a floor, and then turn these seats away at their next restart.
pub fn check_running_nodes(action: &Action, view: &CellView) -> Result<()> {
    let (level, floor, fault): (fn(&SeatView) -> Option<u32>, _, _) = match *action {
        Action::NodeFloor(floor) => (|seat| seat.security_version, floor, "a version"),
        Action::SignerFloor(floor) => {
            (|seat| seat.signer_serial, floor, "a manifest from a key with a serial")
        }
        _ => return Ok(()),
    };
    let runs_below = |seen: &SeatView| {
        let runs = seen.state != SeatState::Down && !seen.retired;
        runs && level(seen).is_some_and(|level| level < floor)
    };
    match seats_that(view, runs_below) {
        seats if seats.is_empty() => Ok(()),
        seats => Err(invalid!(
            "seats {seats:?} run {fault} below {floor}, and could never rejoin; upgrade or stop \
             them first"
        )),
    }
}

/// Saves a sequence number where the cell would refuse for now.
pub(crate) fn reason_to_wait(action: &Action, view: &CellView) -> Option<String> {
    (matches!(action, Action::Permit(_)) && !view.healthy).then(|| {
        let trouble = match seats_that(view, |seen| seen.state == SeatState::Down) {
            down if down.is_empty() => "one is joining or falling behind".into(),
            down => format!("seats {down:?} are down"),
        };
        format!("a permit needs every voter healthy, and {trouble}")
    })
}

/// What an accepted order has yet to bring about.
pub(crate) fn pending_effect(action: &Action, review: &Review) -> Option<String> {
    let Review { leader, view, .. } = review;
    let leads = |seat| seats_that(view, |seen| seen.member == Some(*leader)) == [seat];
    let votes = |id| {
        let seen = view.seats.iter().find(|seen| seen.seat.id == id);
        seen.is_some_and(|seen| seen.member.is_some() && seen.state != SeatState::Spare)
    };
    match *action {
        Action::Permit(seat) if leads(seat) => Some(format!("seat {seat} still leads")),
        Action::RemoveSeat(seat) if votes(seat) => {
            Some(format!("seat {seat} keeps its vote until a spare's node is running"))
        }
        Action::SetVoters(wanted) if view.voters != wanted => {
            Some(format!("{} seats vote; more can once their nodes are running", view.voters))
        }
        _ => None,
    }
}

fn seats_that(view: &CellView, wanted: impl Fn(&SeatView) -> bool) -> Vec<SeatId> {
    view.seats.iter().filter(|seen| wanted(seen)).map(|seen| seen.seat.id).collect()
}
