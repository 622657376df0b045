//! What each log keeps of how far the others go.

use crate::harness::Cell;
use crate::quorum::next_write;
use std::collections::BTreeSet;
use tallyguard_node_core::ReplayedLog;
use tallyguard_protocol::founding::Marks;
use tallyguard_protocol::ids::MemberId;

fn marks(cell: &Cell, member: MemberId) -> Option<Marks> {
    cell.log_of(member).unwrap().unwrap().marks().cloned()
}

#[test]
fn a_spare_notes_each_voters_write_within_a_heartbeat_and_a_tenth_of_a_second() {
    let mut cell = Cell::found(3, 1);
    let (owner, record) = cell.written_volume("a");
    cell.run(1000);
    let (spare, voters) = (cell.on_seat(3), [0, 1, 2].map(|seat| cell.on_seat(seat)));
    let (before, records) =
        (voters.map(|it| marks(&cell, it).unwrap().own), cell.disk_of(spare).len());
    cell.record(owner, next_write(record).0);
    cell.run(110);
    let heard = marks(&cell, spare).unwrap().heard;
    for (voter, before) in voters.into_iter().zip(before) {
        assert_eq!(heard[&voter], before + 1);
    }
    cell.run(2000);
    assert_eq!(cell.disk_of(spare).len(), records + 1);
}

#[test]
fn a_write_that_is_not_synced_makes_no_mark() {
    let mut cell = Cell::found(3, 0);
    cell.run(1000);
    let (leader, stalled) = (cell.leader().unwrap(), cell.followers()[0]);
    let before = marks(&cell, leader).unwrap().heard[&stalled];
    cell.node(stalled).disk_stalled = true;
    cell.written_volume("a");
    cell.run(500);
    assert_eq!(marks(&cell, leader).unwrap().heard[&stalled], before);
    cell.node(stalled).disk_stalled = false;
    cell.run(500);
    assert!(marks(&cell, leader).unwrap().heard[&stalled] > before);
}

#[test]
fn a_log_reports_no_marks_of_members_that_have_gone() {
    let mut cell = Cell::found(3, 0);
    let leader = cell.leader().unwrap();
    for _ in 0..3 {
        let seat = cell.kill(cell.followers()[0]);
        cell.join(seat, 1);
        cell.run(2000);
    }
    let heard = BTreeSet::from_iter(marks(&cell, leader).unwrap().heard.into_keys());
    assert_eq!(heard, BTreeSet::from_iter(cell.followers()));
}

/// Its nodes can still go back to release 0.4, which could not read them.
#[test]
fn a_cell_below_level_5_has_none() {
    let mut cell = Cell::found_mixed(&[5, 5, 4], Default::default(), 3);
    cell.written_volume("a");
    cell.run(1000);
    assert!(cell.members().into_iter().all(|member| marks(&cell, member).is_none()));
}

/// The peers are idle, so no later record would make up for a mark that it lacked.
#[test]
fn a_checkpoint_has_the_very_marks_of_the_log_that_it_replaces() {
    let mut cell = Cell::found(3, 1);
    cell.written_volume("a");
    cell.run(1000);
    for member in cell.members() {
        cell.node(member).checkpoint = None;
        cell.node(member).node.compact_log();
        cell.run(100);
        let checkpoint = cell.node(member).checkpoint.take().unwrap();
        let alone = ReplayedLog::replay(member, [checkpoint]).unwrap().unwrap();
        assert_eq!(alone.marks().unwrap().heard.len(), 3);
        assert_eq!(alone.marks(), marks(&cell, member).as_ref());
    }
}

#[test]
fn a_new_cell_has_them_from_its_first_checkpoint() {
    let mut cell = Cell::found(3, 0);
    for member in cell.members() {
        let first = ReplayedLog::replay(member, [cell.disk_of(member)[0].clone()]);
        assert!(first.unwrap().unwrap().marks().is_some());
    }
}
