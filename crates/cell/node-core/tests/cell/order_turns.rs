//! No key can keep the cell's order numbers to itself.

use crate::harness::Cell;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::limits::{Limits, OrderKind};
use tallyguard_protocol::order::{Action, LISTED_ORDERS, Order, Receipt};
use tallyguard_protocol::signed::Statement;

pub fn provisioning_key(cell: &Cell, serial: u32) -> Signer {
    let (volume_prefixes, orders) = (["trial-".into()].into(), OrderKind::ALL.into());
    cell.keys.bound_signer(serial, Some(Limits { volume_prefixes, orders, ..Limits::default() }))
}

fn request(cell: &Cell, key: &Signer, sequence: u64, action: Action) -> AdminRequest {
    AdminRequest::Order(Box::new(key.sign(Order { cell: cell.charter().id(), sequence, action })))
}

/// Whether the order was carried out.
fn send(cell: &mut Cell, request: AdminRequest) -> bool {
    let AdminRequest::Order(order) = &request else { panic!("{request:?}") };
    let done = Receipt { subject: order.unverified().hash(), outcome: Ok(()) };
    cell.node(cell.leader().unwrap()).node.admin(request, 0);
    cell.run(50);
    let mut replies = cell.replies.drain(..);
    replies
        .any(|reply| matches!(reply, AdminReply::Receipt(it) if *it.statement.unverified() == done))
}

fn take_next(cell: &mut Cell, key: &Signer) -> bool {
    send(cell, request(cell, key, cell.view().next_order, Action::Skip))
}

/// `near` sends many orders between the moment at which `far` reads the number and its order's.
fn race(cell: &mut Cell, far: &Signer, action: Action, near: &Signer) -> bool {
    let (next, leader) = (cell.view().next_order, cell.leader().unwrap());
    for sequence in (next..).take(LISTED_ORDERS + 1) {
        let request = request(cell, near, sequence, Action::Skip);
        cell.node(leader).node.admin(request, 0);
    }
    send(cell, request(cell, far, next, action))
}

#[test]
fn a_key_that_has_lost_its_number_has_the_next_unless_a_stronger_key_wants_it() {
    let keys = Cell::found(3, 0);
    let [old, new] = [1, 2].map(|serial| keys.keys.signer(serial));
    let [limited, other_limited] = [3, 4].map(|serial| provisioning_key(&keys, serial));
    for (far, near, action, has_it) in [
        (&new, &limited, Action::SignerFloor(2), true),
        (&new, &limited, Action::CancelPermit, true),
        (&new, &old, Action::SignerFloor(2), true),
        (&limited, &other_limited, Action::CancelPermit, true),
        (&limited, &old, Action::CancelPermit, false),
        (&old, &new, Action::CancelPermit, false),
    ] {
        let mut cell = Cell::found(3, 0);
        // The near key has asked for a turn too, and earlier.
        assert!(take_next(&mut cell, far));
        assert!(!send(&mut cell, request(&keys, near, 1, Action::CancelPermit)));

        assert!(!race(&mut cell, far, action.clone(), near));
        assert_eq!(race(&mut cell, far, action.clone(), near), has_it, "{action:?}");
    }
}

#[test]
fn a_turn_outlasts_the_leader_and_ends_when_it_is_used() {
    let mut cell = Cell::found(3, 0);
    let (main, limited) = (cell.keys.signer.clone(), provisioning_key(&cell, 3));
    assert!(!race(&mut cell, &main, Action::NodeFloor(1), &limited));
    cell.kill(cell.leader().unwrap());
    cell.run(1000);
    assert!(race(&mut cell, &main, Action::NodeFloor(1), &limited));
    assert!(take_next(&mut cell, &limited));
}

#[test]
fn neither_replays_nor_a_retired_key_keep_other_keys_waiting() {
    let mut cell = Cell::found(3, 0);
    let (retired, main) = (cell.keys.signer(1), cell.keys.signer(2));
    let limited = provisioning_key(&cell, 3);
    let kept = [(1, Action::SignerFloor(2)), (2, Action::Skip), (3, Action::CancelPermit)]
        .map(|(sequence, action)| request(&cell, &main, sequence, action));
    assert!(send(&mut cell, kept[0].clone()) && send(&mut cell, kept[1].clone()));
    assert!(take_next(&mut cell, &limited));
    assert!(!send(&mut cell, kept[2].clone()));
    assert!(!take_next(&mut cell, &limited));
    cell.run(10_000);

    for replay in kept.into_iter().chain([request(&cell, &retired, 3, Action::Skip)]) {
        send(&mut cell, replay);
        assert!(take_next(&mut cell, &limited));
    }
}

/// The stronger key tries again after 600 ms, which the leader takes for more than a turn's 10 s.
#[test]
fn a_leader_with_a_fast_clock_lets_no_weaker_key_take_every_number() {
    for action in [Action::NodeFloor(1), Action::CancelPermit] {
        for is_limited in [true, false] {
            let mut cell = Cell::found(3, 0);
            let weak = if is_limited { provisioning_key(&cell, 3) } else { cell.keys.signer(1) };
            let (main, leader) = (cell.keys.signer(2), cell.leader().unwrap());
            cell.node(leader).clock_rate = 20;
            let needed = (1..=5).find(|_| {
                cell.run(600);
                assert_eq!(cell.leader(), Some(leader));
                race(&mut cell, &main, action.clone(), &weak)
            });
            assert_eq!(needed, Some(3), "{action:?}");
            assert!(take_next(&mut cell, &weak));
        }
    }
}

#[test]
fn an_offline_key_that_loses_twice_holds_back_only_the_taker_until_it_gives_an_order() {
    for answer in [Action::NodeFloor(1), Action::Skip] {
        let mut cell = Cell::found(3, 0);
        let (main, limited) = (cell.keys.signer.clone(), provisioning_key(&cell, 3));
        let restart_each = |cell: &mut Cell| {
            for seat in 0..3 {
                cell.restart_at(seat, tallyguard_node_core::LEVEL);
            }
            cell.run(11_000);
        };
        let bystander = provisioning_key(&cell, 4);
        let lost = [(); 2].map(|()| {
            assert!(take_next(&mut cell, &bystander));
            let next = cell.view().next_order;
            let batch = [next, next + 1].map(|at| request(&cell, &main, at, Action::NodeFloor(1)));
            (0..3).for_each(|_| assert!(take_next(&mut cell, &limited)));
            restart_each(&mut cell);
            assert!(!batch.iter().any(|late| send(&mut cell, late.clone())));
            restart_each(&mut cell);
            batch
        });
        (0..2).for_each(|_| assert!(take_next(&mut cell, &bystander)));
        assert!(race(&mut cell, &main, answer, &limited));
        lost.into_iter().flatten().for_each(|replay| _ = send(&mut cell, replay));
        assert!(take_next(&mut cell, &limited));
    }
}

#[test]
fn a_key_cannot_put_off_its_retirement_by_giving_that_order_first() {
    let mut cell = Cell::found(3, 0);
    let keys = [1, 2].map(|serial| cell.keys.signer(serial));
    let needed = (1..=5).find(|_| {
        cell.run(11_000);
        let next = cell.view().next_order;
        let twins = keys.each_ref().map(|key| request(&cell, key, next, Action::SignerFloor(2)));
        twins.into_iter().any(|twin| send(&mut cell, twin))
    });
    assert_eq!(needed, Some(3));
}

#[test]
fn a_key_with_orders_on_both_sides_of_a_lost_number_is_not_held_back() {
    let mut cell = Cell::found(3, 0);
    let ([online, offline], limited) =
        ([1, 2].map(|it| cell.keys.signer(it)), provisioning_key(&cell, 3));
    for _ in 0..2 {
        let late = request(&cell, &offline, cell.view().next_order + 1, Action::NodeFloor(1));
        assert!([&online, &limited, &online].iter().all(|key| take_next(&mut cell, key)));
        assert!(!send(&mut cell, late));
        cell.run(11_000);
    }
    assert_eq!([&online, &limited].map(|key| take_next(&mut cell, key)), [true, false]);
}
