//! A leader's host must not be able to keep a seat empty by calling elections.

use crate::growth::large_cell;
use crate::harness::Cell;
use std::time::Duration;
use tallyguard_protocol::ids::MemberId;

/// The host runs its node's clock fast, resets its links and holds back what it is sent, until it
/// steps down. It then delivers all of that in order, and its node is the first to campaign.
fn call_an_election(cell: &mut Cell, hostile: MemberId) {
    let seat = cell.node(hostile).seat;
    let others: Vec<_> = cell.members().into_iter().filter(|&it| it != hostile).collect();
    let ways: Vec<_> = others.iter().map(|&from| ((cell.node(from).seat, seat), from)).collect();
    cell.held.extend(ways.iter().map(|&(way, _)| (way, Default::default())));
    cell.node(hostile).clock_rate = 20;
    for &other in &others {
        let peer = cell.node(other).peer;
        cell.node(hostile).node.link_down(other);
        cell.node(hostile).node.link_up(peer);
    }
    for _ in 0..60 {
        if cell.node(hostile).node.leading_term().is_some() {
            cell.run(1);
        }
    }
    for (way, from) in ways {
        for message in cell.held.remove(&way).unwrap() {
            cell.node(hostile).node.receive(from, message);
        }
    }
    cell.run(10);
    cell.node(hostile).clock_rate = 1;
}

/// The joiner gets what the hostile node has sent it, up to the first part of a snapshot. The host
/// then resets that link.
fn pass_on_all_but_snapshots(cell: &mut Cell, hostile: MemberId, joiner: MemberId) {
    let way = (cell.node(hostile).seat, cell.node(joiner).seat);
    for message in cell.held.insert(way, Default::default()).unwrap_or_default() {
        if message.is_bulky() {
            for (one, other) in [(hostile, joiner), (joiner, hostile)] {
                let peer = cell.node(other).peer;
                cell.node(one).node.link_down(other);
                cell.node(one).node.link_up(peer);
            }
            return;
        }
        cell.node(joiner).node.receive(hostile, message);
    }
}

/// Three of five voters are well and linked, one leads on a hostile host, and one restarts. The
/// joiner's snapshot takes 1.3 s. Returns whether it votes within half a minute.
fn joiner_gets_its_seat(calls_elections: bool) -> bool {
    let mut cell = large_cell(5);
    let hostile = cell.leader().unwrap();
    let seat = cell.kill(cell.followers()[0]);
    for _ in 0..100 {
        // A joiner that is evicted exits, and is started again.
        if cell.nodes.values().all(|it| it.seat != seat) {
            let joiner = cell.join(seat, 1);
            cell.node(joiner).time_per_part = Duration::from_millis(100);
        }
        for _ in 0..240 {
            if let Some(joiner) = cell.nodes.values().find(|it| it.seat == seat) {
                if joiner.node.has_a_vote() {
                    return true;
                }
                let joiner = joiner.peer.member;
                pass_on_all_but_snapshots(&mut cell, hostile, joiner);
            }
            cell.run(1);
        }
        if calls_elections && cell.leader() == Some(hostile) {
            let before = cell.node(hostile).node.leading_term();
            call_an_election(&mut cell, hostile);
            assert_ne!(cell.node(hostile).node.leading_term(), before, "its term has ended");
        }
    }
    false
}

#[test]
fn a_leader_that_has_itself_elected_again_and_again_keeps_no_seat_empty() {
    assert!(joiner_gets_its_seat(false), "a follower sends the snapshot");
    assert!(joiner_gets_its_seat(true), "the seat is still empty after half a minute");
}
