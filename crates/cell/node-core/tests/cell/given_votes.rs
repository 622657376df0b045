//! A spare must not get the vote of a voter that only the leader has trouble with.

use crate::harness::Cell;
use crate::quorum::{live, next_write};
use std::collections::VecDeque;
use tallyguard_node_core::LEVEL;
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::order::Action;

const SPARE_SEAT: u16 = 3;

/// Three voters and a spare. The victim is a follower in the spare's zone.
fn cell_with_a_victim(level: u8) -> (Cell, MemberId, MemberId) {
    let mut cell = Cell::found_at(level, 3, 1);
    while cell.leader() == Some(cell.on_seat(0)) {
        let leader = cell.on_seat(0);
        cell.node(leader).paused = true;
        cell.run(400);
        cell.node(leader).paused = false;
        cell.run(1000);
    }
    assert!(cell.view().healthy);
    let (leader, victim) = (cell.leader().unwrap(), cell.on_seat(0));
    (cell, leader, victim)
}

fn cut(cell: &mut Cell, one: MemberId, other: MemberId) {
    cell.node(one).node.link_down(other);
    cell.node(other).node.link_down(one);
}

fn mend(cell: &mut Cell, one: MemberId, other: MemberId) {
    let peers = [one, other].map(|it| cell.node(it).peer);
    cell.node(one).node.link_up(peers[1]);
    cell.node(other).node.link_up(peers[0]);
}

fn still_votes(cell: &Cell, member: MemberId) -> bool {
    cell.nodes.get(&member).is_some_and(|it| it.node.has_a_vote())
}

/// No host is hostile. One link is down for a few seconds, and comes back.
#[test]
fn a_voter_keeps_its_vote_when_its_link_to_the_leader_comes_back() {
    let loses_its_vote = |&(level, moment): &(u8, u64)| {
        let (mut cell, leader, victim) = cell_with_a_victim(level);
        cut(&mut cell, leader, victim);
        cell.run(4000 + moment);
        assert!(still_votes(&cell, victim), "the cut itself costs it nothing");
        mend(&mut cell, leader, victim);
        cell.run(1000);
        !still_votes(&cell, victim)
    };
    let cases = (4..=LEVEL).flat_map(|level| (0..20).map(move |moment| (level, moment)));
    let moments: Vec<_> = cases.filter(loses_its_vote).collect();
    assert_eq!(moments, [], "if the link comes back at these moments, the spare gets the vote");
}

/// The hosts of the leader and of the spare are hostile. The other two voters are a majority, and
/// are well and linked throughout. The leader's host only cuts and delays its own link, in order.
#[test]
fn a_leader_and_a_spare_cannot_close_a_cell_whose_other_voters_are_well() {
    let (mut cell, leader, victim) = cell_with_a_victim(LEVEL);
    let spare = cell.on_seat(SPARE_SEAT);
    let (owner, record) = cell.written_volume("a");
    cut(&mut cell, leader, victim);
    cell.run(4000);

    // Of the new link, the victim gets only the first message, which is a heartbeat.
    let way = (cell.node(leader).seat, cell.node(victim).seat);
    cell.held.insert(way, VecDeque::new());
    mend(&mut cell, leader, victim);
    cell.run(1);
    let first = cell.held.get_mut(&way).unwrap().pop_front().unwrap();
    cell.node(victim).node.receive(leader, first);
    cell.run(1000);

    cell.kill(leader);
    cell.kill(spare);
    cell.run(3000);
    let (advance, written) = next_write(record);
    let survivor = cell.members()[0];
    let condition = cell.node(survivor).node.status().condition;
    assert_eq!(
        cell.ask(survivor, owner, advance),
        live(written),
        "the victim still votes: {}, and the cell says: {condition}",
        still_votes(&cell, victim)
    );
}

/// As above, but the link never looks poor. The leader's clock runs fast for a fifth of a second, in
/// which it hears nothing from the victim, and hears the others 90 ms late.
fn check_fast_clock(level: u8) {
    [390, 400, 410].into_iter().for_each(|end| hurry_until(end, level));
}

fn hurry_until(end: u64, level: u8) {
    let (mut cell, leader, victim) = cell_with_a_victim(level);
    let seat = cell.node(leader).seat;
    let others: Vec<_> = cell.members().into_iter().filter(|&it| it != leader).collect();
    let mut ways: Vec<_> =
        others.iter().map(|&from| ((cell.node(from).seat, seat), from, VecDeque::new())).collect();
    cell.held.extend(ways.iter().map(|it| (it.0, VecDeque::new())));
    for millis in 0..end {
        let is_hurried = millis >= 200;
        cell.node(leader).clock_rate = if is_hurried { 20 } else { 1 };
        cell.run(1);
        for (way, from, delayed) in &mut ways {
            let delay = match *from == victim {
                true if is_hurried => 400,
                true => 0,
                false if millis >= 100 => 90,
                false => 0,
            };
            let sent = cell.held.get_mut(way).unwrap().drain(..);
            delayed.extend(sent.map(|it| (millis + delay, it)));
            while let Some((_, message)) = delayed.pop_front_if(|it| it.0 <= millis) {
                cell.node(leader).node.receive(*from, message);
            }
        }
    }
    cell.node(leader).clock_rate = 1;
    ways.sort_by_key(|it| it.1 == victim);
    for (way, from, delayed) in ways {
        // The others are heard first, so that the leader's probe commits.
        cell.run(if from == victim { 20 } else { 0 });
        let held = cell.held.remove(&way).unwrap();
        for message in delayed.into_iter().map(|it| it.1).chain(held) {
            cell.node(leader).node.receive(from, message);
        }
    }
    cell.run(2000);
    assert!(still_votes(&cell, victim), "the spare has its vote");
}

#[test]
fn a_leader_with_a_fast_clock_cannot_give_a_sound_voters_vote_to_a_spare() {
    (4..=LEVEL).for_each(check_fast_clock);
}

/// The leader's link to both voters of another zone is cut. The spare is in that zone too.
#[test]
fn an_order_for_fewer_voters_gives_no_spare_the_vote_of_a_voter_that_the_others_reach() {
    let mut cell = Cell::found(5, 2);
    let spare = cell.on_seat(6);
    while cell.node(cell.leader().unwrap()).seat.is_multiple_of(3) {
        let leader = cell.leader().unwrap();
        cell.node(leader).paused = true;
        cell.run(400);
        cell.node(leader).paused = false;
        cell.run(1000);
    }
    let (leader, victims) = (cell.leader().unwrap(), [0, 3].map(|seat| cell.on_seat(seat)));
    victims.iter().for_each(|&victim| cut(&mut cell, leader, victim));
    cell.run(500);
    cell.give(Action::SetVoters(3));
    cell.run(5000);
    assert!(!still_votes(&cell, spare), "it has its zone's only vote");
    victims.iter().for_each(|&victim| mend(&mut cell, leader, victim));
    cell.run(1000);
    assert_eq!(cell.view().voters, 3);
    assert!(!still_votes(&cell, spare));
}
