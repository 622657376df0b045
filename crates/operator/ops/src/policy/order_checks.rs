//! What a cell's signed view says of an order, before it is sent and after it is accepted.

use crate::asking::leader::check_level;
use crate::files::spelling;
use crate::invalid;
use anyhow::{Context, Result};
use tallyguard_protocol::admin::Review;
use tallyguard_protocol::authority::Delegation;
use tallyguard_protocol::ids::{MachineTag, SeatId};
use tallyguard_protocol::order::{Action, OrderRefused};
use tallyguard_protocol::status::{CellView, SeatState, SeatView};

/// Marks the error of an order that no host has seen, and that will not be sent.
#[derive(Debug, thiserror::Error)]
#[error("the order was not sent")]
pub(crate) struct NotSent;

/// Refuses an order for which the cell would sign no receipt, or that would strand a node.
pub(crate) fn check(action: &Action, signer: &Delegation, view: &CellView) -> Result<()> {
    check_level(view).context(NotSent)?;
    if signer.serial < view.signer_floor {
        return Err(OrderRefused::SignerRetired).context(NotSent);
    }
    check_zone(action, view).and_then(|()| check_running_nodes(action, view)).context(NotSent)
}

/// The config may no longer have the spelling that the cell was given.
fn check_zone(action: &Action, view: &CellView) -> Result<()> {
    let zones = || view.seats.iter().filter(|it| !it.retired).map(|it| it.seat.zone.as_str());
    match action {
        Action::AddSeat(new) if zones().all(|zone| zone != new.zone) => {
            spelling::check_zone(&new.zone, zones())
        }
        _ => Ok(()),
    }
}

/// Refuses a floor that would turn most voters away at their next restart. A few cannot stop it, or
/// one host could keep a key or a release in use by running it.
pub fn check_running_nodes(action: &Action, view: &CellView) -> Result<()> {
    match stranded_by(action, view) {
        Some((voters, words)) if 2 * voters > usize::from(view.voters) => {
            Err(invalid!("{words}; upgrade or replace them first"))
        }
        _ => Ok(()),
    }
}

/// How many voters run below that floor, and words for all the seats that do.
pub(crate) fn stranded_by(action: &Action, view: &CellView) -> Option<(usize, String)> {
    let (level, floor, fault): (fn(&SeatView) -> Option<u32>, _, _) = match *action {
        Action::NodeFloor(floor) => (|seat| seat.security_version, floor, "a version"),
        Action::SignerFloor(floor) => {
            (|seat| seat.signer_serial, floor, "a manifest from a key with a serial")
        }
        _ => return None,
    };
    // A node that is down may only be paused, and a removed seat votes until it is replaced.
    let runs_below = |seen: &SeatView| {
        let is_out = view.revoked_machines.contains(&MachineTag::new(seen.seat.machine))
            || seen.retired && seen.state == SeatState::Spare;
        !is_out && level(seen).is_some_and(|level| level < floor)
    };
    let below = |state| seats_that(view, |seen| runs_below(seen) && seen.state == state).len();
    // The view does not say which of the seats that are down have a vote.
    let voters_up = seats_that(view, |seen| seen.state == SeatState::Voter).len();
    let voters_down = usize::from(view.voters).saturating_sub(voters_up);
    let voters = below(SeatState::Voter)
        + below(SeatState::Joining)
        + below(SeatState::Down).min(voters_down);
    let seats = seats_that(view, runs_below);
    let words = format!("seats {seats:?} run {fault} below {floor}, and could never rejoin");
    (!seats.is_empty()).then_some((voters, words))
}

/// Saves a sequence number where the cell would refuse for now.
pub(crate) fn reason_to_wait(action: &Action, view: &CellView) -> Option<String> {
    (matches!(action, Action::Permit(_)) && !view.healthy).then(|| {
        let trouble = match seats_that(view, |seen| seen.state == SeatState::Down) {
            down if down.is_empty() => {
                "one is joining or falling behind, or has a slow disk or a cut link".into()
            }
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
        Action::SetVoters(_) | Action::RemoveSeat(_) if view.swap_is_open => {
            Some("the change of voters is still open, so the cell needs the old ones too".into())
        }
        _ => None,
    }
}

fn seats_that(view: &CellView, wanted: impl Fn(&SeatView) -> bool) -> Vec<SeatId> {
    view.seats.iter().filter(|seen| wanted(seen)).map(|seen| seen.seat.id).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallyguard_protocol::ids::{Hash, MemberId};
    use tallyguard_protocol::testbed::Testbed;

    fn view_of(voters: u8) -> CellView {
        let keys = Testbed::new(1);
        let seat = |id| SeatView {
            seat: keys.seat(id),
            retired: false,
            state: SeatState::Voter,
            member: None,
            security_version: None,
            signer_serial: None,
        };
        CellView { voters, seats: (0..voters.into()).map(seat).collect(), ..<_>::default() }
    }

    #[test]
    fn a_change_of_voters_is_not_done_while_the_old_ones_are_needed() {
        for swap_is_open in [true, false] {
            let view = CellView { swap_is_open, ..view_of(3) };
            let review = Review { nonce: Hash::random(), leader: MemberId([1; 8]), index: 1, view };
            for action in [Action::SetVoters(3), Action::RemoveSeat(4)] {
                assert_eq!(pending_effect(&action, &review).is_some(), swap_is_open);
            }
        }
    }

    #[test]
    fn a_voter_that_is_down_counts_against_a_floor_and_a_spare_does_not() {
        for (down, is_refused) in [(1, true), (3, false)] {
            let mut view = CellView { voters: 3, ..view_of(4) };
            view.seats[3].state = SeatState::Spare;
            view.seats[down].state = SeatState::Down;
            for old in [0, down] {
                (view.seats[old].security_version, view.seats[old].signer_serial) =
                    (Some(1), Some(1));
            }
            for floor in [Action::NodeFloor(2), Action::SignerFloor(2)] {
                assert_eq!(check_running_nodes(&floor, &view).is_err(), is_refused);
            }
        }
    }

    #[test]
    fn only_a_majority_of_the_voters_keeps_a_floor_from_rising() {
        let keys = Testbed::new(1);
        for (outdated, is_refused) in
            [(&[4][..], false), (&[3, 4, 5, 6], false), (&[2, 3, 4], true)]
        {
            let seat = |id| SeatView {
                seat: keys.seat(id),
                retired: false,
                state: if id < 5 { SeatState::Voter } else { SeatState::Spare },
                member: None,
                security_version: Some(if outdated.contains(&id) { 1 } else { 2 }),
                signer_serial: Some(if outdated.contains(&id) { 1 } else { 2 }),
            };
            let view = CellView { voters: 5, seats: (0..7).map(seat).collect(), ..<_>::default() };
            for floor in [Action::NodeFloor(2), Action::SignerFloor(2)] {
                assert_eq!(check_running_nodes(&floor, &view).is_err(), is_refused);
                assert!(stranded_by(&floor, &view).unwrap().1.contains(&format!("{outdated:?}")));
            }
        }
    }
}
