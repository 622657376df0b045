//! When a joiner is sent away to start again, and what must not keep it from its seat.

use crate::harness::{Cell, Running};
use tallyguard_protocol::disk::DiskFault;
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::status::SeatState;

/// One voter of five is troubled. Another restarts, and its links drop for a moment while it joins.
fn seat_after_a_hiccup(trouble: fn(&mut Running)) -> SeatState {
    let mut cell = Cell::found(5, 0);
    let (troubled, restarting) = (cell.followers()[0], cell.followers()[1]);
    trouble(cell.node(troubled));
    let seat = cell.kill(restarting);
    let joiner = cell.join(seat, 1);
    cell.node(joiner).disk_stalled = true;
    while cell.node(joiner).node.status().applied == 0 {
        cell.run(1);
    }
    let others: Vec<_> = cell.members().into_iter().filter(|&it| it != joiner).collect();
    for &other in &others {
        cell.node(other).node.link_down(joiner);
        cell.node(joiner).node.link_down(other);
    }
    cell.run(100);
    cell.node(joiner).disk_stalled = false;
    for &other in &others {
        let peers = [joiner, other].map(|it| cell.node(it).peer);
        cell.node(other).node.link_up(peers[0]);
        cell.node(joiner).node.link_up(peers[1]);
    }
    for _ in 0..60 {
        cell.run(1000);
        // A node that exits is started again.
        if cell.nodes.values().all(|it| it.seat != seat) {
            cell.join(seat, 1);
        }
    }
    let holder = cell.on_seat(seat);
    match cell.node(holder).node.has_a_vote() {
        true => SeatState::Voter,
        false => cell.node(holder).node.status().state,
    }
}

#[test]
fn a_deaf_voter_keeps_no_restarted_node_from_its_seat() {
    assert_eq!(seat_after_a_hiccup(|node| node.paused = true), SeatState::Voter);
    assert_eq!(seat_after_a_hiccup(|node| node.deaf = true), SeatState::Voter);
}

#[test]
fn a_deaf_voter_does_not_keep_a_new_voter_joining_for_ever() {
    let state_after = |trouble: fn(&mut Running)| {
        let mut cell = Cell::found(5, 0);
        let (troubled, restarting) = (cell.followers()[0], cell.followers()[1]);
        trouble(cell.node(troubled));
        let seat = cell.kill(restarting);
        let joiner = cell.join(seat, 1);
        cell.run(30_000);
        (cell.node(joiner).node.status().state, cell.view().failures_tolerated)
    };
    assert_eq!(state_after(|node| node.paused = true), (SeatState::Voter, 1));
    assert_eq!(state_after(|node| node.deaf = true), (SeatState::Voter, 1));
}

fn set_links(cell: &mut Cell, joiner: MemberId, others: &[MemberId], are_up: bool) {
    for (from, to) in others.iter().flat_map(|&other| [(joiner, other), (other, joiner)]) {
        let peer = cell.node(to).peer;
        match are_up {
            true => cell.node(from).node.link_up(peer),
            false => cell.node(from).node.link_down(to),
        }
    }
}

/// Restarts a follower, which then has a link to one other follower alone, and syncs nothing.
/// Returns it, that follower, and the voters that it has no link to.
fn joiner_with_one_link(cell: &mut Cell) -> (MemberId, MemberId, Vec<MemberId>) {
    let seat = cell.kill(cell.followers()[0]);
    let linked = cell.followers()[0];
    let others = Vec::from_iter(cell.members().into_iter().filter(|&it| it != linked));
    let joiner = cell.join(seat, 1);
    cell.node(joiner).disk_stalled = true;
    cell.run(1);
    set_links(cell, joiner, &others, false);
    (joiner, linked, others)
}

#[test]
fn a_joiner_whose_other_links_come_late_keeps_its_place() {
    for late in [100, 1000, 9000] {
        let mut cell = Cell::found(5, 0);
        let (joiner, _, others) = joiner_with_one_link(&mut cell);
        cell.run(late);
        assert!(cell.nodes.contains_key(&joiner), "it was dismissed within {late} ms");
        set_links(&mut cell, joiner, &others, true);
        cell.node(joiner).disk_stalled = false;
        cell.run(1000);
        assert_eq!(cell.node(joiner).node.status().state, SeatState::Voter);
    }
}

#[test]
fn a_joiner_whose_other_links_never_come_is_dismissed() {
    let mut cell = Cell::found(5, 0);
    let (joiner, ..) = joiner_with_one_link(&mut cell);
    cell.run(11_000);
    assert!(!cell.nodes.contains_key(&joiner));
}

#[test]
fn a_joiner_that_dies_does_not_delay_the_next() {
    let mut cell = Cell::found(5, 0);
    let (first, ..) = joiner_with_one_link(&mut cell);
    cell.run(100);
    let seat = cell.kill(first);
    let second = cell.join(seat, 1);
    cell.run(400);
    assert_eq!(cell.node(second).node.status().state, SeatState::Voter);
}

/// Each write still lands, but the node says that it cannot sync, as on a slow disk under load.
fn slow_down(cell: &mut Cell, member: MemberId) {
    cell.node(member).node.set_disk_fault(Some(DiskFault::Hung));
}

#[test]
fn an_evicted_joiner_is_dismissed_beside_a_slow_disk() {
    let mut cell = Cell::found(3, 0);
    let (joiner, follower, leader) = joiner_with_one_link(&mut cell);
    cell.run(500);
    set_links(&mut cell, joiner, &[follower], false);
    cell.run(11_000);
    slow_down(&mut cell, follower);
    cell.run(100);
    assert!(cell.nodes.contains_key(&joiner));
    set_links(&mut cell, joiner, &[leader[0], follower], true);
    cell.run(100);
    assert!(!cell.nodes.contains_key(&joiner));
}

#[test]
fn a_new_voter_beside_slow_disks_is_shown_as_one_and_keeps_its_predecessors_log() {
    let mut cell = Cell::found(3, 0);
    let seat = cell.kill(cell.followers()[0]);
    let (old, joiner, deletions) = (cell.members(), cell.join(seat, 1), cell.deletions);
    while !cell.view().swap_is_open {
        cell.run(1);
    }
    while cell.view().swap_is_open {
        cell.run(1);
    }
    old.into_iter().for_each(|member| slow_down(&mut cell, member));
    cell.run(1000);
    assert_eq!(cell.node(joiner).node.status().state, SeatState::Voter);
    assert_eq!((cell.deletions, cell.view().healthy), (deletions, false));
}
