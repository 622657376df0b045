//! Requests that need no key cannot keep an order that reaches a follower from the leader.

use crate::harness::Cell;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::ids::{Hash, VolumeId};
use tallyguard_protocol::order::{Action, Order};

/// Each follower is asked for a review and an inspection 50 times a second, and given an old order.
#[test]
fn an_operator_learns_the_next_number_and_uses_it_through_a_flooded_follower() {
    let mut cell = Cell::found(3, 0);
    let old = cell.give(Action::Skip);
    let old = AdminRequest::Order(Box::new(cell.keys.signer.sign(old)));
    let (followers, [junk, ours]) = (cell.followers(), [1, 2].map(|byte| Hash([byte; 32])));
    let ask_in_a_flood = |cell: &mut Cell, request: AdminRequest| {
        for step in 0..100 {
            for &follower in &followers {
                let node = &mut cell.node(follower).node;
                node.admin(AdminRequest::Review { nonce: junk }, 0);
                node.admin(AdminRequest::Inspect { volume: VolumeId([1; 16]), nonce: junk }, 0);
                node.admin(old.clone(), 0);
            }
            if step == 52 {
                cell.node(followers[0]).node.admin(request.clone(), 1);
            }
            cell.run(20);
        }
        std::mem::take(&mut cell.replies)
    };
    let replies = ask_in_a_flood(&mut cell, AdminRequest::Review { nonce: ours });
    let mut reviews = replies.iter().filter_map(|reply| match reply {
        AdminReply::Review(signed) => Some(signed.verify(&cell.keys.authority).unwrap().1),
        _ => None,
    });
    let sequence = reviews.find(|review| review.nonce == ours).unwrap().view.next_order;
    let order = Order { cell: cell.charter().id(), sequence, action: Action::NodeFloor(1) };
    let order = AdminRequest::Order(Box::new(cell.keys.signer.sign(order)));
    ask_in_a_flood(&mut cell, order);
    assert_eq!(cell.view().node_floor, 1);
}

#[test]
fn a_flood_of_reviews_makes_few_entries_and_none_gets_one_from_before_it_asked() {
    let mut cell = Cell::found(3, 0);
    let (leader, follower) = (cell.leader().unwrap(), cell.followers()[0]);
    let applied = |cell: &mut Cell| cell.node(leader).node.status().applied;
    let mut asked_at = Vec::new();
    for number in 0..250 {
        asked_at.push(applied(&mut cell));
        cell.node(follower).node.admin(AdminRequest::Review { nonce: Hash([number; 32]) }, 0);
        cell.run(2);
    }
    cell.run(200);
    assert!(applied(&mut cell) - asked_at[0] <= 10);
    assert_eq!(cell.replies.len(), 250);
    for reply in &cell.replies {
        let AdminReply::Review(signed) = reply else { panic!("{reply:?}") };
        let review = signed.statement.unverified();
        assert!(review.index > asked_at[usize::from(review.nonce.0[0])]);
    }
}

/// The operator asks one follower after the other, so their links are never down together.
#[test]
fn a_leader_whose_host_resets_each_link_that_carries_an_order_is_replaced() {
    for voters in [3, 5] {
        let mut cell = Cell::found(voters, 0);
        let (leader, followers) = (cell.leader().unwrap(), cell.followers());
        let order = Order { cell: cell.charter().id(), sequence: 1, action: Action::NodeFloor(1) };
        let order = AdminRequest::Order(Box::new(cell.keys.signer.sign(order)));
        for &follower in followers.iter().cycle().take(4 * followers.len()) {
            if cell.leader() != Some(leader) {
                break;
            }
            let way = (cell.node(follower).seat, cell.node(leader).seat);
            cell.held.insert(way, Default::default());
            cell.node(follower).node.admin(order.clone(), 0);
            cell.run(50);
            cell.held.clear();
            let ends = [(follower, leader), (leader, follower)];
            ends.iter().for_each(|&(end, other)| cell.node(end).node.link_down(other));
            cell.run(2);
            for (end, other) in ends {
                let peer = cell.node(other).peer;
                cell.node(end).node.link_up(peer);
            }
            cell.run(800);
        }
        assert_ne!(cell.leader(), Some(leader), "of {voters} voters");
        cell.decide(order).unwrap();
    }
}
