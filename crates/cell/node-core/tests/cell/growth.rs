//! Cells with many records: their snapshots, their tips and their limit.

use crate::harness::Cell;
use crate::moves::{deliver, move_to, two_cells};
use crate::programs::{ask, claim, named};
use crate::quorum::{live, next_write, write_to};
use std::time::Duration;
use tallyguard_node_core::{APPEND_WINDOW, Retention, SNAPSHOT_WINDOW};
use tallyguard_protocol::cell::MAX_VOLUMES;
use tallyguard_protocol::frame::{Answer, Caller, Request};
use tallyguard_protocol::ids::{MemberId, VolumeId};
use tallyguard_protocol::order::{Action, MAX_ORDER_VOLUMES, OrderRefused};
use tallyguard_protocol::record::{Command, Record, VolumeState};
use tallyguard_protocol::status::SeatState;
use tallyguard_protocol::testbed::authenticated;

pub fn numbered(cell: &Cell, number: u64) -> VolumeId {
    VolumeId::new(cell.rules.lineage(), &number.to_string())
}

pub fn grow(cell: &mut Cell, count: usize) {
    let volumes = (cell.view().volumes..).take(count).map(|number| numbered(cell, number));
    cell.order(Action::Destroy(volumes.collect())).unwrap();
}

/// A cell of 13 snapshot parts that keeps no entry longer than it must.
pub fn large_cell(voters: u8) -> Cell {
    let mut cell = Cell::found_with(Retention { in_memory: 0, ..Retention::default() }, voters);
    (0..100).for_each(|_| grow(&mut cell, MAX_ORDER_VOLUMES));
    cell
}

/// The joiner is a follower's successor.
fn large_cell_with_a_joiner(time_per_part: Duration) -> (Cell, MemberId) {
    let mut cell = large_cell(3);
    let seat = cell.kill(cell.followers()[0]);
    let joiner = cell.join(seat, 1);
    cell.node(joiner).time_per_part = time_per_part;
    (cell, joiner)
}

pub fn grow_until_it_votes(cell: &mut Cell, joiner: MemberId) {
    let deadline = cell.now + Duration::from_secs(30);
    while cell.node(joiner).node.status().state != SeatState::Voter {
        assert!(cell.now < deadline, "it never votes");
        grow(cell, 1);
    }
    let (log, volumes) = (cell.log_of(joiner).unwrap().unwrap(), cell.view().volumes);
    assert!(
        (0..volumes)
            .all(|number| log.volume_state(numbered(cell, number)) == VolumeState::Destroyed)
    );
}

#[test]
fn one_snapshot_is_enough_though_it_takes_twelve_seconds_and_the_log_moves_on() {
    let (mut cell, joiner) = large_cell_with_a_joiner(Duration::from_millis(900));
    let term = cell.node(cell.leader().unwrap()).node.status().term;
    cell.run(500);
    assert_eq!(cell.node(joiner).parts_sent, SNAPSHOT_WINDOW, "the rest wait for its acks");
    grow_until_it_votes(&mut cell, joiner);
    assert_eq!((cell.node(joiner).parts_sent, cell.node(joiner).node.status().term), (13, term));
}

#[test]
fn a_snapshot_that_loses_a_part_is_never_installed_and_another_follows() {
    let (mut cell, joiner) = large_cell_with_a_joiner(Duration::from_millis(10));
    while cell.node(joiner).parts_sent == 0 {
        cell.run(1);
    }
    cell.node(joiner).lose_part(SNAPSHOT_WINDOW - 2);
    cell.run(1000);
    assert!(cell.node(joiner).parts_sent > 13, "the last part was sent, and then a new first");
    grow_until_it_votes(&mut cell, joiner);

    let (mut cell, joiner) = large_cell_with_a_joiner(Duration::from_millis(10));
    while cell.node(joiner).parts_sent == 0 {
        cell.run(1);
    }
    cell.node(joiner).lose_part(1);
    cell.run(1000);
    assert_eq!(cell.node(joiner).node.status().applied, 0, "the leader waits for an ack");
    grow_until_it_votes(&mut cell, joiner);
}

#[test]
fn a_joiner_gets_and_applies_the_entries_that_it_missed_a_few_at_a_time() {
    let mut cell = Cell::found(3, 0);
    let seat = cell.kill(cell.followers()[0]);
    let joiner = cell.join(seat, 1);
    cell.node(joiner).disk_stalled = true;
    cell.run(100);
    let volumes: Vec<_> = (0..MAX_ORDER_VOLUMES as u64).map(|at| numbered(&cell, at)).collect();
    for _ in 0..3 * APPEND_WINDOW / size_of_val(volumes.as_slice()) {
        cell.give(Action::Destroy(volumes.clone()));
        cell.run(5);
    }

    cell.node(joiner).disk_stalled = false;
    let bytes_in_a_turn = |_| {
        let applied = cell.node(joiner).node.status().applied;
        cell.node(joiner).bytes_sent = Some(0);
        cell.run(1);
        let applied = cell.node(joiner).node.status().applied - applied;
        assert!(applied < 64, "it applied {applied} entries in one turn");
        cell.node(joiner).bytes_sent.unwrap()
    };
    let turns: Vec<usize> = (0..300).map(bytes_in_a_turn).collect();
    assert!(turns.iter().sum::<usize>() >= 3 * APPEND_WINDOW, "it was that far behind");
    assert!(turns.iter().all(|&bytes| bytes < APPEND_WINDOW * 11 / 10), "{turns:?}");
    assert_eq!(cell.node(joiner).node.status().state, SeatState::Voter);
}

#[test]
fn a_silent_joiner_keeps_its_place_unless_another_launch_asks_for_the_seat() {
    let (mut cell, joiner) = large_cell_with_a_joiner(Duration::from_millis(200));
    cell.run(1000);
    cell.node(joiner).paused = true;
    cell.run(800);
    cell.node(joiner).paused = false;
    cell.run(2000);
    assert!(cell.nodes.contains_key(&joiner), "it was evicted");
    grow_until_it_votes(&mut cell, joiner);

    let (mut cell, joiner) = large_cell_with_a_joiner(Duration::from_millis(200));
    cell.run(1000);
    cell.node(joiner).paused = true;
    let seat = cell.node(joiner).seat;
    let successor = cell.join(seat, 1);
    cell.run(800);
    assert_eq!(cell.node(successor).node.status().state, SeatState::Voter);
}

#[test]
fn a_full_cell_takes_no_new_volume_but_serves_moves_and_keeps_its_limit_through_a_recovery() {
    let (mut full, mut other) = two_cells();
    let (owner, record) = full.written_volume("old");
    assert_eq!(full.order(Action::VolumeLimit(MAX_VOLUMES + 1)), Err(OrderRefused::LimitTooHigh));
    full.order(Action::VolumeLimit(2)).unwrap();
    let two_more = vec![numbered(&full, 1), numbered(&full, 2)];
    assert_eq!(full.order(Action::Destroy(two_more)), Err(OrderRefused::CellFull));
    full.written_volume("last");

    let new = full.caller("new");
    assert_eq!(ask(&mut full, new, claim(Record::UNBORN)), Answer::CellFull);
    let (advance, written) = next_write(record);
    assert_eq!(full.ask(full.followers()[0], owner, advance), live(written));
    assert_eq!(full.view().volumes, 2);

    // A volume that has left its old cell must not be stranded, and a refused one can go elsewhere.
    other.written_volume("guest");
    other.order(move_to(full.charter(), named(&other, &["guest"]))).unwrap();
    deliver(&mut other, &mut full).unwrap();
    full.order(move_to(other.charter(), named(&full, &["new"]))).unwrap();
    deliver(&mut full, &mut other).unwrap();

    full.recover(&[0, 1, 2]).unwrap();
    let (successor, newer) = (full.caller("old"), full.caller("newer"));
    assert_eq!(ask(&mut full, newer, claim(Record::UNBORN)), Answer::CellFull);
    assert_eq!(full.record(successor, claim(written)).owner, Some(successor.sender.owner));
    full.order(Action::Destroy(vec![owner.volume])).unwrap();
}

#[test]
fn a_change_of_voters_drains_tips_over_several_entries_and_acks_writes_between_them() {
    let mut cell = Cell::found(3, 0);
    let (busy, record) = cell.written_volume("busy");
    let (template, written) = cell.written_volume("template");
    let owners: Vec<_> =
        (0..80_000).map(|at| Caller { volume: numbered(&cell, at), ..template }).collect();
    let (leader, advance) = (
        cell.leader().unwrap(),
        Command::Advance { counter: written.counter, digest: written.digest },
    );
    for command in [claim(Record::UNBORN), advance] {
        for &caller in &owners {
            cell.node(leader)
                .node
                .request(authenticated(Request { caller, serial: 0, command }), ());
        }
        cell.run(200);
    }

    let seat = cell.kill(cell.followers()[0]);
    let joiner = cell.join(seat, 1);
    while !cell.view().swap_is_open {
        cell.run(1);
    }
    let (began, (advance, next)) = (cell.node(leader).node.status().applied, next_write(record));
    cell.node(leader)
        .node
        .request(authenticated(Request { caller: busy, serial: 0, command: advance }), ());
    cell.answers.clear();
    while cell.answers.is_empty() {
        cell.run(1);
    }
    assert!(cell.view().swap_is_open && cell.answers.pop() == live(next));

    cell.run(1000);
    assert!(cell.view().healthy && cell.node(leader).node.status().applied > began + 40);
    // The joiner never held those tips, so it has the writes from the log.
    let log = cell.log_of(joiner).unwrap().unwrap();
    assert!(
        owners.iter().all(|owner| log.volume_state(owner.volume) == VolumeState::Live(written))
    );
    assert_eq!(cell.record(busy, Command::Head), next);
}

#[test]
fn a_voter_that_takes_a_snapshot_keeps_on_its_disk_the_writes_that_it_acked() {
    let mut cell = Cell::found_with(Retention { in_memory: 0, ..Retention::default() }, 3);
    let (owner, record) = cell.written_volume("a");
    let (leader, holders) = (cell.leader().unwrap(), cell.followers());
    let written = write_to(&mut cell, &holders, owner, record);
    let (voter, peer) = (holders[0], cell.node(holders[0]).peer);
    cell.node(voter).deaf = true;
    cell.node(leader).node.link_down(voter);
    (0..3).for_each(|_| grow(&mut cell, 1));
    cell.node(voter).deaf = false;
    cell.node(voter).parts_sent = 0;
    cell.node(leader).node.link_up(peer);
    cell.run(500);

    assert!(cell.node(voter).parts_sent > 0, "it was sent a snapshot");
    let log = cell.log_of(voter).unwrap().unwrap();
    assert_eq!(log.summary().volumes, cell.view().volumes);
    assert_ne!(log.logged_volume_state(owner.volume), VolumeState::Live(written));
    assert_eq!(log.volume_state(owner.volume), VolumeState::Live(written));
}
