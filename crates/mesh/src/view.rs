//! Putting what a node knows into words for its operator.

use crate::presence::{Presence, Pulse};
use crate::state::{Holder, Peer, Roster, State};
use std::collections::BTreeSet;
use tallyguard_protocol::cell::Seat;
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::status::{CellView, Condition, SeatState, SeatView};

/// What a live member is to its seat. A new voter is still joining until its swap is complete,
/// since the cell may need the old voters' majority until then.
pub(crate) fn role(member: MemberId, roster: &Roster, presence: &Presence) -> SeatState {
    match roster.members.get(&member) {
        Some(_) if roster.voters.contains(&member) && presence.is_established(member) => {
            SeatState::Voter
        }
        Some(holder) if roster.voter_of(holder.seat).is_none() => SeatState::Spare,
        _ => SeatState::Joining,
    }
}

/// Why the cell does not serve, or that it does. The host's config lists `configured_seats`.
pub(crate) fn condition(
    me: Peer,
    roster: &Roster,
    presence: &Presence,
    configured_seats: usize,
) -> Condition {
    let own = presence.own_pulse();
    let nodes: Vec<(&Peer, Pulse)> = presence.heard().chain([(&me, own)]).collect();
    if roster.voter_sets().any(|voters| waits_for_disks(voters, presence)) {
        return Condition::DisksStalled;
    }
    if own.leader.is_some()
        || (own.applied == 0 && nodes.iter().any(|(_, pulse)| pulse.leader.is_some()))
    {
        return Condition::Open;
    }
    let is_closed = if roster.voters.is_empty() {
        too_few_seats_remain(&nodes, roster, configured_seats)
    } else {
        roster.voter_sets().any(|voters| has_lost_majority(voters, &nodes, roster))
    };
    if is_closed { Condition::MajorityRestarted } else { Condition::NoMajority }
}

/// Whether a majority is in reach, but cannot sync.
fn waits_for_disks(voters: &BTreeSet<MemberId>, presence: &Presence) -> bool {
    let pulses = || voters.iter().filter_map(|&voter| presence.pulse(voter));
    let is_majority = |count: usize| 2 * count > voters.len();
    is_majority(pulses().filter(|pulse| pulse.badge.is_some()).count())
        && !is_majority(pulses().filter(|pulse| pulse.syncing).count())
}

/// A voter has restarted if it is silent and its machine runs another node.
fn has_lost_majority(
    voters: &BTreeSet<MemberId>,
    nodes: &[(&Peer, Pulse)],
    roster: &Roster,
) -> bool {
    let has_restarted = |voter: &&MemberId| {
        let machine = roster.members[voter].peer.machine;
        nodes.iter().any(|(peer, _)| peer.machine == machine)
            && nodes.iter().all(|(peer, _)| peer.member != **voter)
    };
    2 * voters.iter().filter(has_restarted).count() >= voters.len()
}

/// A node with no state knows neither who votes nor how the seats have changed since the charter.
/// So it counts the machines that run only nodes like itself.
fn too_few_seats_remain(nodes: &[(&Peer, Pulse)], roster: &Roster, configured: usize) -> bool {
    let machines = |has_state: bool| -> BTreeSet<_> {
        let nodes = nodes.iter().filter(|(_, pulse)| (pulse.applied > 0) == has_state);
        nodes.map(|(peer, _)| peer.machine).collect()
    };
    let restarted = machines(false).difference(&machines(true)).count();
    let remaining = configured.saturating_sub(restarted);
    remaining <= usize::from(roster.wanted_voters / 2)
}

pub(crate) fn cell_view(state: &State, presence: &Presence) -> CellView {
    let roster = &state.roster;
    let failures_tolerated = presence.failures_tolerated(roster);
    let shown = roster
        .seats
        .values()
        .filter(|seat| !roster.retired.contains(&seat.id) || roster.is_held(seat.id));
    CellView {
        healthy: presence.cell_is_healthy(roster)
            && failures_tolerated == roster.voters.len().saturating_sub(1) / 2,
        failures_tolerated: failures_tolerated as u8,
        voters: roster.voters.len() as u8,
        swap_is_open: roster.is_swapping(),
        seats: shown.map(|seat| seat_view(seat, roster, presence)).collect(),
        permit: roster.permit.map(|member| roster.members[&member].seat),
        generation: state.generation,
        level: state.level,
        volumes: state.volumes(),
        volume_limit: state.volume_limit,
        moving: state
            .shipments
            .values()
            .map(|shipment| shipment.consignment.volumes.len() as u64)
            .sum(),
        conflicts: state.imports.conflicts.len() as u64,
        next_order: state.next_order(),
        node_floor: state.floors.node,
        signer_floor: state.floors.signer,
        program_floors: state.floors.programs.values().cloned().collect(),
        revoked_machines: state.floors.revoked.iter().copied().collect(),
    }
}

fn seat_view(seat: &Seat, roster: &Roster, presence: &Presence) -> SeatView {
    let holders = || [roster.voter_of(seat.id), roster.learner_of(seat.id)].into_iter().flatten();
    let is_alive = |holder: &&Holder| presence.pulse(holder.peer.member).is_some();
    let stranger =
        || presence.heard().map(|(peer, _)| peer).find(|peer| peer.machine == seat.machine);
    let (state, peer) = match (holders().find(is_alive), stranger()) {
        (Some(holder), _) => (role(holder.peer.member, roster, presence), Some(&holder.peer)),
        (None, Some(stranger)) => (SeatState::Joining, Some(stranger)),
        (None, None) => (SeatState::Down, holders().next().map(|holder| &holder.peer)),
    };
    SeatView {
        seat: seat.clone(),
        retired: roster.retired.contains(&seat.id),
        state,
        member: peer.map(|peer| peer.member),
        security_version: peer.map(|peer| peer.security_version),
        signer_serial: peer.map(|peer| peer.signer_serial),
    }
}
