//! Putting what a node knows into words for its operator.

use crate::presence::Presence;
use crate::state::{Holder, Peer, Roster, State};
use tallyguard_protocol::cell::Seat;
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::status::{CellView, Condition, SeatState, SeatView};

/// What a live member is to its seat.
pub(crate) fn role(member: MemberId, roster: &Roster) -> SeatState {
    match roster.members.get(&member) {
        Some(_) if roster.voters.contains(&member) => SeatState::Voter,
        Some(holder) if roster.voter_of(holder.seat).is_none() => SeatState::Spare,
        _ => SeatState::Joining,
    }
}

/// Why there is no leader, or that there is one.
pub(crate) fn condition(me: Peer, roster: &Roster, presence: &Presence) -> Condition {
    let nodes = || presence.heard().chain([(&me, presence.own_pulse())]);
    let own = presence.own_pulse();
    if own.leader.is_some()
        || (own.applied == 0 && nodes().any(|(_, pulse)| pulse.leader.is_some()))
    {
        return Condition::Open;
    }
    // A seat has restarted if its machine runs a node, and none that the cell knew.
    let has_restarted = |seat: &&Seat| {
        let mut on_machine = nodes().filter(|(peer, _)| peer.machine == seat.machine).peekable();
        on_machine.peek().is_some() && on_machine.all(|(_, pulse)| pulse.badge.is_none())
    };
    let may_vote = |seat: &&Seat| roster.voters.is_empty() || roster.voter_of(seat.id).is_some();
    let seats = || roster.seats.values().filter(may_vote);
    if 2 * seats().filter(has_restarted).count() > seats().count() {
        Condition::MajorityRestarted
    } else {
        Condition::NoMajority
    }
}

pub(crate) fn cell_view(state: &State, presence: &Presence) -> CellView {
    let roster = &state.roster;
    let working = roster.voters.iter().filter(|&&voter| presence.is_healthy(voter)).count();
    let shown = roster
        .seats
        .values()
        .filter(|seat| !roster.retired.contains(&seat.id) || roster.is_held(seat.id));
    CellView {
        healthy: presence.cell_is_healthy(roster),
        failures_tolerated: working.saturating_sub(roster.voters.len() / 2 + 1) as u8,
        voters: roster.voters.len() as u8,
        seats: shown.map(|seat| seat_view(seat, roster, presence)).collect(),
        permit: roster.permit.map(|member| roster.members[&member].seat),
        generation: state.generation,
        volumes: state.volumes(),
        moving: state
            .shipments
            .values()
            .map(|shipment| shipment.consignment.records.len() as u64)
            .sum(),
        next_order: state.next_order(),
        node_floor: state.floors.node,
        signer_floor: state.floors.signer,
        program_floors: state.floors.programs.values().cloned().collect(),
    }
}

fn seat_view(seat: &Seat, roster: &Roster, presence: &Presence) -> SeatView {
    let holders = || [roster.voter_of(seat.id), roster.learner_of(seat.id)].into_iter().flatten();
    let is_alive = |holder: &&Holder| presence.pulse(holder.peer.member).is_some();
    let stranger =
        || presence.heard().map(|(peer, _)| peer).find(|peer| peer.machine == seat.machine);
    let (state, peer) = match (holders().find(is_alive), stranger()) {
        (Some(holder), _) => (role(holder.peer.member, roster), Some(&holder.peer)),
        (None, Some(stranger)) => (SeatState::Joining, Some(stranger)),
        (None, None) => (SeatState::Down, holders().next().map(|holder| &holder.peer)),
    };
    SeatView {
        seat: seat.clone(),
        retired: roster.retired.contains(&seat.id),
        state,
        member: peer.map(|peer| peer.member),
        security_version: peer.map(|peer| peer.security_version),
    }
}
