//! A follower's host must not be able to unseat one sound leader after another.

use crate::harness::Cell;
use std::collections::VecDeque;
use tallyguard_protocol::ids::MemberId;

/// Delivers what `from` has sent `to`, in order. What it sends next is held only if `holds`.
fn deliver(cell: &mut Cell, from: MemberId, to: MemberId, holds: bool) {
    let way = (cell.node(from).seat, cell.node(to).seat);
    for message in cell.held.remove(&way).unwrap_or_default() {
        cell.node(to).node.receive(from, message);
    }
    if holds {
        cell.held.insert(way, VecDeque::new());
    }
}

/// Lets through what is not Raft's, since a node that hears no voter does not campaign.
fn deliver_all_but_raft(cell: &mut Cell, from: MemberId, to: MemberId) {
    let way = (cell.node(from).seat, cell.node(to).seat);
    let is_raft = |message: &_| serde_json::to_value(message).unwrap().get("Raft").is_some();
    let (kept, others) = cell.held.remove(&way).unwrap().into_iter().partition(is_raft);
    cell.held.insert(way, others);
    deliver(cell, from, to, false);
    cell.held.insert(way, kept);
}

/// The host only delays what its own node is sent. It touches no clock, and drops nothing. After one
/// ordinary election it holds pre-votes for the new term, and its node takes them for the next one's.
#[test]
fn a_follower_that_keeps_its_pre_votes_cannot_unseat_every_leader() {
    let mut cell = Cell::found(5, 0);
    let hostile = cell.followers()[0];
    let seat = cell.kill(cell.leader().unwrap());
    let others: Vec<_> = cell.members().into_iter().filter(|&it| it != hostile).collect();
    others.iter().for_each(|&voter| deliver(&mut cell, voter, hostile, true));
    cell.run(200);
    cell.join(seat, 1);

    let mut unseated = 0;
    for _ in 0..20 {
        // The node follows the new leader, and catches up.
        let Some(leader) = cell.leader().filter(|&it| it != hostile) else { break };
        let term = cell.node(leader).node.leading_term();
        deliver(&mut cell, leader, hostile, false);
        cell.run(500);
        assert_eq!(cell.node(leader).node.leading_term(), term, "the leader is sound");

        // It hears no leader until it campaigns, and then gets the answers to its last campaign.
        let members = cell.members().into_iter();
        let peers: Vec<_> = members.filter(|&it| it != hostile && it != leader).collect();
        deliver(&mut cell, leader, hostile, true);
        peers
            .iter()
            .filter(|it| !others.contains(it))
            .for_each(|&it| deliver(&mut cell, it, hostile, true));
        for _ in 0..15 {
            cell.run(100);
            peers.iter().for_each(|&voter| deliver_all_but_raft(&mut cell, voter, hostile));
        }
        peers.iter().for_each(|&voter| deliver(&mut cell, voter, hostile, true));
        cell.run(1000);
        unseated += usize::from(cell.node(leader).node.leading_term() != term);
    }
    assert!(unseated <= 1, "a follower unseated {unseated} sound leaders in a row");
}
