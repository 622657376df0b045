use crate::harness::Cell;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::frame::Answer;
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::limits::OrderKind;
use tallyguard_protocol::order::{Action, LISTED_ORDERS, Order, OrderRefused, Receipt};
use tallyguard_protocol::record::{Command, VolumeState};
use tallyguard_protocol::signed::Statement;
use tallyguard_protocol::status::SeatState;

#[test]
fn one_permit_at_a_time_and_the_leader_hands_over() {
    let mut cell = Cell::found(5, 0);
    let leader = cell.leader().unwrap();
    let seat = cell.node(leader).seat;
    cell.order(Action::Permit(seat)).unwrap();
    cell.run(50);
    assert_ne!(cell.leader(), Some(leader));
    assert_eq!(cell.order(Action::Permit((seat + 1) % 5)), Err(OrderRefused::PermitOpen(seat)));

    cell.kill(leader);
    cell.join(seat, 1);
    cell.run(300);
    assert_eq!(cell.view().permit, None);
    cell.kill(cell.followers()[0]);
    let seat = cell.node(cell.leader().unwrap()).seat;
    assert_eq!(cell.order(Action::Permit(seat)), Err(OrderRefused::Unhealthy));
}

#[test]
fn a_refused_order_cannot_be_replayed_when_it_would_pass() {
    let mut cell = Cell::found(3, 0);
    let seat = cell.kill(cell.followers()[0]);
    let order = Order { cell: cell.charter().id(), sequence: 1, action: Action::Permit(seat) };
    assert_eq!(cell.send_order(order.clone()), Err(OrderRefused::Unhealthy));
    cell.join(seat, 1);
    cell.run(300);
    assert_eq!(cell.send_order(order.clone()), Err(OrderRefused::Unhealthy));
    cell.order(Action::CancelPermit).unwrap();
    assert_eq!(cell.send_order(order), Err(OrderRefused::Sequence { next: 3 }));
}

#[test]
fn a_node_floor_gates_admission_and_keeps_the_voters() {
    let mut cell = Cell::found(3, 0);
    cell.order(Action::NodeFloor(2)).unwrap();
    assert_eq!(cell.order(Action::NodeFloor(1)), Err(OrderRefused::FloorIsHigher(2)));
    cell.written_volume("a");

    let seat = cell.kill(cell.followers()[0]);
    let old = cell.join(seat, 1);
    cell.run(1000);
    assert_eq!(cell.node(old).node.status().applied, 0);
    let new = cell.join(seat, 2);
    cell.run(300);
    assert_eq!(cell.node(new).node.status().state, SeatState::Voter);
}

#[test]
fn a_program_floor_and_a_tombstone_stop_a_running_owner() {
    let mut cell = Cell::found(3, 0);
    let (doomed, _) = cell.written_volume("a");
    let (outdated, _) = cell.written_volume("b");
    let leader = cell.leader().unwrap();
    cell.order(Action::Destroy(vec![doomed.volume])).unwrap();
    assert_eq!(
        cell.ask(leader, doomed, Command::Head),
        Some(Answer::VolumeState(VolumeState::Destroyed))
    );
    cell.order(Action::ProgramFloor { program: "test".into(), version: 2 }).unwrap();
    assert_eq!(cell.ask(leader, outdated, Command::Head), Some(Answer::VersionTooLow { floor: 2 }));
}

#[test]
fn a_cell_grows_replaces_its_leaders_seat_and_shrinks() {
    let mut cell = Cell::found(3, 0);
    let (caller, record) = cell.written_volume("a");
    assert!(matches!(cell.order(Action::RemoveSeat(0)), Err(OrderRefused::Seats(_))));
    for seat in 3..6 {
        cell.order(Action::AddSeat(cell.keys.seat(seat))).unwrap();
        cell.join(seat, 1);
    }
    cell.order(Action::SetVoters(5)).unwrap();
    cell.run(1000);
    assert_eq!((cell.view().voters, cell.view().failures_tolerated), (5, 2));

    let leader = cell.leader().unwrap();
    let seat = cell.node(leader).seat;
    cell.order(Action::RemoveSeat(seat)).unwrap();
    cell.run(1000);
    assert!(!cell.nodes.contains_key(&leader));
    assert_eq!(cell.view().seats.len(), 5);

    cell.order(Action::SetVoters(3)).unwrap();
    cell.run(1000);
    assert_eq!((cell.view().voters, cell.view().healthy), (3, true));
    assert_eq!(cell.record(caller, Command::Head), record);
}

#[test]
fn newcomers_replace_every_voter_at_once_when_all_are_below_the_floor() {
    let mut cell = Cell::found(3, 0);
    let (caller, record) = cell.written_volume("a");
    cell.order(Action::NodeFloor(2)).unwrap();
    let mut newcomers: Vec<_> = (0..3).map(|seat| cell.join(seat, 2)).collect();
    cell.run(1000);
    newcomers.sort();
    assert_eq!(cell.members(), newcomers);
    assert_eq!(cell.record(caller, Command::Head), record);
}

#[test]
fn a_floor_binds_from_the_first_moment_of_the_next_leader() {
    let mut cell = Cell::found(3, 0);
    let (outdated, record) = cell.written_volume("a");
    let action = Action::ProgramFloor { program: "test".into(), version: 2 };
    let order = cell.keys.signer.sign(Order { cell: cell.charter().id(), sequence: 1, action });
    let leader = cell.leader().unwrap();
    cell.node(leader).node.admin(AdminRequest::Order(Box::new(order)), 0);
    // The order commits, but no follower hears of that.
    cell.run(1);
    cell.followers().into_iter().for_each(|follower| cell.node(follower).deaf = true);
    while cell.view().program_floors.is_empty() {
        cell.run(1);
    }
    cell.kill(leader);
    cell.nodes.values_mut().for_each(|running| running.deaf = false);
    while cell.leader().is_none() {
        cell.run(1);
    }
    assert!(cell.view().program_floors.is_empty());

    let answer = cell.ask(cell.leader().unwrap(), outdated, Command::Destroy);
    assert_eq!(answer, Some(Answer::VersionTooLow { floor: 2 }));
    let mut current = cell.caller("a");
    current.sender.security_version = 2;
    assert_eq!(cell.record(current, Command::Head), record);
}

#[test]
fn an_order_behind_one_in_progress_is_not_refused_while_its_number_is_free() {
    let mut cell = Cell::found(3, 0);
    let (doomed, _) = cell.written_volume("a");
    let first = cell.give(Action::Destroy(vec![doomed.volume]));
    let [second, early] = [2, 9].map(|sequence| {
        let order = Order { sequence, action: Action::NodeFloor(1), ..first.clone() };
        let request = AdminRequest::Order(Box::new(cell.keys.signer.sign(order.clone())));
        cell.node(cell.leader().unwrap()).node.admin(request, 0);
        order
    });
    cell.run(50);
    let receipts = cell.replies.drain(..).filter_map(|reply| match reply {
        AdminReply::Receipt(receipt) => Some(receipt.statement.unverified().clone()),
        _ => None,
    });
    assert_eq!(Vec::from_iter(receipts), [Receipt { subject: first.hash(), outcome: Ok(()) }]);
    assert_eq!(cell.view().next_order, 2, "neither {second:?} nor {early:?} was taken");

    cell.order(Action::Skip).unwrap();
    assert_eq!(cell.send_order(second), Err(OrderRefused::Sequence { next: 3 }));
    assert_eq!(cell.view().node_floor, 0);
}

#[test]
fn a_cell_remembers_its_latest_orders_through_a_recovery() {
    let mut cell = Cell::found(3, 0);
    for _ in 0..LISTED_ORDERS {
        cell.order(Action::Skip).unwrap();
    }
    cell.order(Action::SetVoters(4)).unwrap_err();
    cell.recover(&[0, 1, 2]).unwrap();
    let request = AdminRequest::Orders { nonce: Hash([0; 32]) };
    let AdminReply::Orders(page) = cell.admin(cell.members()[0], request) else { panic!() };
    let listed = &page.statement.unverified().items;
    assert_eq!((listed.len(), listed[0].sequence), (LISTED_ORDERS, 2));
    assert_eq!(listed[0].outcome, Some(Ok(())));
    let last = listed.last().unwrap();
    assert_eq!(last.kind, Some(OrderKind::Seats));
    assert!(matches!(last.outcome, Some(Err(OrderRefused::Seats(_)))));
}

#[test]
fn a_repeat_of_an_order_that_was_carried_out_is_not_refused_for_its_retired_key() {
    let mut cell = Cell::found(3, 0);
    let retired = cell.keys.signer.clone();
    let done = cell.give(Action::CancelPermit);
    cell.run(100);
    cell.keys.signer = cell.keys.signer(2);
    cell.order(Action::SignerFloor(2)).unwrap();

    cell.keys.signer = retired;
    let next = done.sequence + 2;
    assert_eq!(cell.send_order(done), Err(OrderRefused::Sequence { next }));

    // Its number stays free, so a signed refusal would be false of a good key's order.
    cell.give(Action::CancelPermit);
    cell.run(20);
    let refusal = AdminReply::Refused(OrderRefused::SignerRetired.to_string());
    assert_eq!((cell.replies.pop(), cell.view().next_order), (Some(refusal), next));
}
