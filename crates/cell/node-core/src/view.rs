//! Putting what a node knows into words for its operator.

use crate::failure_detector::{FailureDetector, Heartbeat};
use crate::state::{Holder, Membership, Peer, State};
use std::collections::BTreeSet;
use tallyguard_protocol::cell::{Seat, VOTER_COUNTS};
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::status::{CellView, Condition, SeatState, SeatView};

/// What a live member is to its seat. A new voter is still joining until its change of voters has
/// settled, since the cell may need the old voters' majority until then. So an old one is no spare yet.
pub(crate) fn role(
    member: MemberId,
    membership: &Membership,
    failure_detector: &FailureDetector,
) -> SeatState {
    match membership.members.get(&member) {
        Some(_)
            if membership.voters.contains(&member) && failure_detector.is_established(member) =>
        {
            SeatState::Voter
        }
        Some(holder) if membership.is_outgoing(holder.seat) => match membership.votes(member) {
            true => SeatState::Voter,
            false => SeatState::Joining,
        },
        Some(holder)
            if membership.voter_of(holder.seat).is_none()
                && !failure_detector.begins_its_log(member) =>
        {
            SeatState::Spare
        }
        _ => SeatState::Joining,
    }
}

/// Why the cell does not serve, or that it does. The host's config lists `configured_seats`.
pub(crate) fn condition(
    me: Peer,
    membership: &Membership,
    failure_detector: &FailureDetector,
    configured_seats: usize,
) -> Condition {
    let own = failure_detector.own_heartbeat();
    let nodes: Vec<(&Peer, Heartbeat)> = failure_detector.heard().chain([(&me, own)]).collect();
    if membership.voter_sets().any(|voters| waits_for_disks(voters, failure_detector)) {
        return Condition::DisksStalled;
    }
    // Writes need no leader, so neither an election nor a cut link to the leader closes a cell.
    let is_member =
        |voter| failure_detector.heartbeat(voter).is_some_and(|it| it.membership_proof.is_some());
    let is_open = match own.applied {
        0 => nodes.iter().any(|(_, heartbeat)| heartbeat.leader.is_some()),
        _ => membership.has_majority(is_member),
    };
    if is_open {
        return Condition::Open;
    }
    let is_closed = if membership.voters.is_empty() {
        too_few_seats_remain(&nodes, configured_seats)
    } else {
        membership.voter_sets().any(|voters| has_lost_majority(voters, &nodes, membership))
    };
    if is_closed { Condition::MajorityRestarted } else { Condition::NoMajority }
}

/// Whether a majority is in reach, but cannot sync.
fn waits_for_disks(voters: &BTreeSet<MemberId>, failure_detector: &FailureDetector) -> bool {
    let heartbeats = || voters.iter().filter_map(|&voter| failure_detector.heartbeat(voter));
    let is_majority = |count: usize| 2 * count > voters.len();
    is_majority(heartbeats().filter(|heartbeat| heartbeat.membership_proof.is_some()).count())
        && !is_majority(heartbeats().filter(|heartbeat| heartbeat.syncing).count())
}

/// A voter has restarted if it is silent and its machine runs another node.
fn has_lost_majority(
    voters: &BTreeSet<MemberId>,
    nodes: &[(&Peer, Heartbeat)],
    membership: &Membership,
) -> bool {
    let has_restarted = |voter: &&MemberId| {
        let machine = membership.members[voter].peer.machine;
        nodes.iter().any(|(peer, _)| peer.machine == machine)
            && nodes.iter().all(|(peer, _)| peer.member != **voter)
    };
    2 * voters.iter().filter(has_restarted).count() >= voters.len()
}

/// A node with no state knows neither who votes nor how the seats have changed since the charter.
/// So it counts the machines that run only nodes like itself, and assumes the fewest voters.
fn too_few_seats_remain(nodes: &[(&Peer, Heartbeat)], configured: usize) -> bool {
    let machines = |has_state: bool| -> BTreeSet<_> {
        let nodes = nodes.iter().filter(|(_, heartbeat)| (heartbeat.applied > 0) == has_state);
        nodes.map(|(peer, _)| peer.machine).collect()
    };
    let restarted = machines(false).difference(&machines(true)).count();
    // The config may be older than the seats, and list fewer machines than are heard with state.
    let remaining = configured.saturating_sub(restarted).max(machines(true).len());
    remaining <= usize::from(VOTER_COUNTS[0] / 2)
}

pub(crate) fn cell_view(state: &State, failure_detector: &FailureDetector) -> CellView {
    let membership = &state.membership;
    let failures_tolerated = failure_detector.failures_tolerated(membership);
    let shown = membership
        .seats
        .values()
        .filter(|seat| !membership.retired.contains(&seat.id) || membership.is_held(seat.id));
    CellView {
        healthy: failure_detector.cell_is_healthy(membership)
            && failures_tolerated == membership.full_margin(),
        failures_tolerated: failures_tolerated as u8,
        voters: membership.voters.len() as u8,
        swap_is_open: membership.is_swapping(),
        seats: shown.map(|seat| seat_view(seat, membership, failure_detector)).collect(),
        permit: membership.permit.map(|member| membership.members[&member].seat),
        generation: state.generation,
        level: state.level,
        volumes: state.volumes(),
        volume_limit: state.volume_limit,
        moving: state
            .migrations
            .values()
            .map(|migration| migration.batch.volumes.len() as u64)
            .sum(),
        conflicts: state.imports.conflicts.len() as u64,
        next_order: state.next_order(),
        node_floor: state.floors.node,
        signer_floor: state.floors.signer,
        program_floors: state.floors.programs.values().cloned().collect(),
        revoked_machines: state.floors.revoked.iter().copied().collect(),
    }
}

fn seat_view(seat: &Seat, membership: &Membership, failure_detector: &FailureDetector) -> SeatView {
    let holders =
        || [membership.voter_of(seat.id), membership.learner_of(seat.id)].into_iter().flatten();
    let is_alive = |holder: &&Holder| failure_detector.heartbeat(holder.peer.member).is_some();
    let stranger =
        || failure_detector.heard().map(|(peer, _)| peer).find(|peer| peer.machine == seat.machine);
    let (state, peer) = match (holders().find(is_alive), stranger()) {
        (Some(holder), _) => (
            role(holder.peer.member, membership, failure_detector),
            Some(failure_detector.as_it_runs(holder).peer),
        ),
        (None, Some(stranger)) => (SeatState::Joining, Some(*stranger)),
        (None, None) => (SeatState::Down, holders().next().map(|holder| holder.peer)),
    };
    SeatView {
        seat: seat.clone(),
        retired: membership.retired.contains(&seat.id),
        state,
        member: peer.map(|peer| peer.member),
        security_version: peer.map(|peer| peer.security_version),
        signer_serial: peer.map(|peer| peer.signer_serial),
    }
}
