//! A permit or a revocation takes a voter away only if the others can do without it.

use crate::harness::Cell;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::ids::{MachineTag, MemberId};
use tallyguard_protocol::order::{Action, Order, OrderRefused};
use tallyguard_protocol::status::SeatState;

fn revoke(cell: &mut Cell, member: MemberId) -> Action {
    Action::RevokeMachine(MachineTag::new(cell.node(member).peer.machine))
}

/// None if the cell signs nothing.
fn outcome(cell: &mut Cell, action: Action) -> Option<Result<(), OrderRefused>> {
    cell.give(action);
    cell.run(1100);
    match cell.replies.pop().unwrap() {
        AdminReply::Receipt(receipt) => Some(receipt.statement.unverified().outcome.clone()),
        _ => None,
    }
}

fn cut(cell: &mut Cell, ends: [MemberId; 2]) {
    let [a, b] = ends.map(|end| cell.node(end).seat);
    cell.held.extend([(a, b), (b, a)].map(|way| (way, Default::default())));
}

#[test]
fn no_voter_is_taken_away_just_after_another_has_fallen_silent() {
    for is_permit in [true, false] {
        let mut cell = Cell::found(3, 0);
        let [silent, other] = [0, 1].map(|at| cell.followers()[at]);
        cell.node(silent).paused = true;
        let (action, expected) = match is_permit {
            true => (Action::Permit(cell.node(other).seat), Some(Err(OrderRefused::Unhealthy))),
            false => (revoke(&mut cell, other), None),
        };
        assert_eq!(outcome(&mut cell, action), expected);
        assert_eq!((cell.view().permit, cell.view().revoked_machines.len()), (None, 0));
    }
}

#[test]
fn the_only_voter_with_links_to_a_majority_is_not_taken_away_or_called_spare() {
    let mut cell = Cell::found(3, 0);
    let (hub, followers) = (cell.leader().unwrap(), cell.followers());
    cut(&mut cell, [followers[0], followers[1]]);
    cell.run(200);
    let permit = Action::Permit(cell.node(hub).seat);
    assert_eq!(outcome(&mut cell, permit), Some(Err(OrderRefused::Unhealthy)));
    assert_eq!((cell.view().failures_tolerated, cell.view().healthy), (0, false));
    assert!(cell.node(hub).node.status().readiness().is_err());
    let revocation = revoke(&mut cell, hub);
    assert_eq!(outcome(&mut cell, revocation), None);

    cell.held.clear();
    cell.run(500);
    assert_eq!(cell.node(followers[0]).node.status().view.unwrap().revoked_machines.len(), 1);
}

#[test]
fn cut_links_lower_the_margin_only_as_far_as_they_must() {
    for (cuts, margin) in [(&[[0, 1]][..], 2), (&[[0, 1], [0, 2]], 1), (&[[0, 1], [2, 3]], 2)] {
        let mut cell = Cell::found(5, 0);
        let followers = cell.followers();
        cuts.iter().for_each(|ends| cut(&mut cell, ends.map(|end| followers[end])));
        cell.run(1500);
        assert_eq!(cell.view().failures_tolerated, margin, "{cuts:?}");
        let permit = Action::Permit(cell.node(followers[3]).seat);
        assert_eq!(outcome(&mut cell, permit).unwrap().is_ok(), margin == 2);
    }
}

/// The order that revokes the leader's machine comes through a follower. The host holds what its
/// node is sent, runs the clock fast, and then delivers it all in order.
#[test]
fn a_leader_cannot_have_its_own_revocation_refused_in_a_healthy_cell() {
    for held_after_the_order in [0, 40] {
        let mut cell = Cell::found(5, 0);
        let (hostile, followers) = (cell.leader().unwrap(), cell.followers());
        let seat = cell.node(hostile).seat;
        let ways =
            Vec::from_iter(followers.iter().map(|&from| ((cell.node(from).seat, seat), from)));
        let (sequence, action) = (cell.view().next_order, revoke(&mut cell, hostile));
        let order = cell.keys.signer.sign(Order { cell: cell.charter().id(), sequence, action });
        cell.held.extend(ways.iter().map(|&(way, _)| (way, Default::default())));
        cell.node(followers[0]).node.admin(AdminRequest::Order(Box::new(order)), 0);
        for millis in [20, held_after_the_order] {
            cell.node(hostile).clock_rate = 20;
            cell.run(millis);
            cell.node(hostile).clock_rate = 1;
            for &(way, from) in &ways {
                for message in std::mem::take(cell.held.get_mut(&way).unwrap()) {
                    cell.node(hostile).node.receive(from, message);
                }
            }
        }
        cell.held.clear();
        cell.run(2000);
        assert_eq!(cell.node(followers[0]).node.status().view.unwrap().revoked_machines.len(), 1);
    }
}

#[test]
fn a_revocation_waits_until_the_cell_no_longer_depends_on_a_permitted_voter() {
    for voters in [3, 5] {
        let mut cell = Cell::found(voters, 0);
        let followers = cell.followers();
        let seat = cell.node(followers[0]).seat;
        assert_eq!(outcome(&mut cell, Action::Permit(seat)), Some(Ok(())));
        let revocation = revoke(&mut cell, followers[1]);
        assert_eq!(outcome(&mut cell, revocation), (voters == 5).then_some(Ok(())));
        cell.kill(followers[0]);
        cell.join(seat, 1);
        cell.run(3000);
        assert_eq!((cell.view().permit, cell.view().revoked_machines.len()), (None, 1));
        cell.written_volume("a");
    }
}

#[test]
fn an_outgoing_voter_is_told_that_it_needs_no_permit_only_once_the_change_has_ended() {
    let mut cell = Cell::found(3, 1);
    // The spare is in that seat's zone.
    let seat = 0;
    cell.give(Action::RemoveSeat(seat));
    let has_begun = (0..2000).any(|_| {
        cell.run(1);
        cell.leader().is_some() && cell.view().swap_is_open
    });
    assert!(has_begun);
    assert_eq!(cell.order(Action::Permit(seat)), Err(OrderRefused::Unhealthy));
    cell.run(1000);
    assert_eq!(cell.order(Action::Permit(seat)), Err(OrderRefused::NotAVoter(seat)));
}

#[test]
fn a_voter_whose_removal_is_pending_says_that_it_would_not_come_back() {
    let mut cell = Cell::found(3, 1);
    cell.kill(cell.on_seat(3));
    let (seat, leaving) = (0, cell.on_seat(0));
    cell.order(Action::RemoveSeat(seat)).unwrap();
    cell.run(100);
    for member in cell.members() {
        assert_eq!(cell.node(member).node.status().restart_obstacle.is_some(), member == leaving);
    }

    cell.kill(leaving);
    let restarted = cell.join(seat, 1);
    cell.run(1000);
    assert!(cell.node(restarted).node.status().view.is_none());
}

#[test]
fn no_node_calls_an_outgoing_voter_a_spare() {
    let mut cell = Cell::found(3, 1);
    let (seat, leaving) = (0, cell.on_seat(0));
    cell.give(Action::RemoveSeat(seat));
    let mut own_states = Vec::new();
    for _ in 0..500 {
        cell.run(1);
        for member in cell.members() {
            let status = cell.node(member).node.status();
            let Some(view) = status.view.filter(|view| view.swap_is_open) else { continue };
            assert_ne!(view.seats[usize::from(seat)].state, SeatState::Spare);
            own_states.extend((member == leaving).then_some(status.state));
        }
    }
    own_states.dedup();
    assert_eq!(own_states, [SeatState::Voter]);
}

/// The change has only just reached a log, so the old voters have acked everything so far.
#[test]
fn a_recovery_during_a_change_of_voters_needs_only_the_old_voters_logs() {
    let mut cell = Cell::found(3, 2);
    cell.written_volume("a");
    let members = [0, 1, 2, 3, 4].map(|seat| cell.on_seat(seat));
    cell.give(Action::SetVoters(5));
    let has_begun = (0..2000).any(|_| {
        cell.run(1);
        let is_joint = |&it| cell.log_of(it).unwrap().unwrap().summary().voter_sets.len() > 1;
        members[..2].iter().any(is_joint)
    });
    assert!(has_begun);
    members[2..].iter().for_each(|&lost| cell.disk_of(lost).clear());
    cell.recover(&[0, 1, 2, 3, 4]).unwrap();
}
