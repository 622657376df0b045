//! Writes that reach only some voters, and never the log, must survive all that the log decides.

use crate::harness::Cell;
use tallyguard_protocol::frame::{Answer, Caller};
use tallyguard_protocol::ids::{Digest, MemberId};
use tallyguard_protocol::order::Action;
use tallyguard_protocol::record::{Command, Record, VolumeState};

pub fn next_write(record: Record) -> (Command, Record) {
    let (counter, digest) = (record.counter + 1, Digest([record.digest.0[0] + 1; 32]));
    (Command::Advance { counter, digest }, Record { counter, digest, ..record })
}

pub fn live(record: Record) -> Option<Answer> {
    Some(Answer::VolumeState(VolumeState::Live(record)))
}

/// Gets one more write acked by `holders` alone, the first of which coordinates it.
pub fn write_to(cell: &mut Cell, holders: &[MemberId], owner: Caller, record: Record) -> Record {
    let (advance, written) = next_write(record);
    cell.nodes.iter_mut().for_each(|(member, node)| node.deaf = !holders.contains(member));
    assert_eq!(cell.ask(holders[0], owner, advance), live(written));
    cell.nodes.values_mut().for_each(|node| node.deaf = false);
    written
}

#[test]
fn every_voter_acks_and_confirms_with_no_entry_in_the_log() {
    let mut cell = Cell::found(5, 0);
    let (owner, mut record) = cell.written_volume("a");
    let applied = |cell: &Cell| cell.nodes.values().map(|it| it.node.status().applied).max();
    let before = applied(&cell);
    for voter in cell.members() {
        let (advance, written) = next_write(record);
        assert_eq!(cell.ask(voter, owner, advance), live(written));
        let confirmed = cell.ask(voter, owner, Command::Head);
        assert!(
            matches!(confirmed, Some(Answer::VolumeState(VolumeState::Live(it))) if it.owner == record.owner)
        );
        record = written;
    }
    assert_eq!(applied(&cell), before);
}

#[test]
fn a_frozen_leader_and_one_more_delay_no_write() {
    let mut cell = Cell::found(5, 0);
    let (owner, record) = cell.written_volume("a");
    let (leader, followers) = (cell.leader().unwrap(), cell.followers());
    cell.node(leader).paused = true;
    cell.node(followers[0]).paused = true;
    let (advance, written) = next_write(record);
    assert_eq!(cell.ask(followers[1], owner, advance), live(written));

    cell.node(followers[2]).paused = true;
    assert_eq!(cell.ask(followers[1], owner, next_write(written).0), None);
    assert_eq!(cell.ask(followers[1], owner, Command::Head), None);
}

#[test]
fn a_boot_through_a_voter_that_missed_a_write_still_sees_it() {
    let mut cell = Cell::found(5, 0);
    let (owner, record) = cell.written_volume("a");
    let (leader, followers) = (cell.leader().unwrap(), cell.followers());
    let written = write_to(&mut cell, &followers[..3], owner, record);
    assert_eq!(cell.ask(leader, cell.caller("a"), Command::Head), live(written));
}

#[test]
fn a_claim_on_an_old_head_loses_to_a_write_that_the_leader_missed() {
    let mut cell = Cell::found(5, 0);
    let (owner, record) = cell.written_volume("a");
    let (clone, followers) = (cell.caller("a"), cell.followers());
    assert_eq!(cell.record(clone, Command::Head), record);
    let written = write_to(&mut cell, &followers[..3], owner, record);

    let stale = Command::Claim { epoch: record.epoch, digest: record.digest };
    assert_eq!(cell.record(clone, stale), written);
    let written = write_to(&mut cell, &followers[1..], owner, written);

    let claim = Command::Claim { epoch: written.epoch, digest: written.digest };
    cell.record(clone, Command::Head);
    let claimed = cell.record(clone, claim);
    assert_eq!(claimed.owner, Some(clone.sender.owner));
    for voter in cell.members() {
        assert_eq!(cell.ask(voter, owner, next_write(written).0), live(claimed));
    }
}

#[test]
fn a_write_outlives_every_voter_that_acked_it() {
    let mut cell = Cell::found(5, 0);
    let (owner, record) = cell.written_volume("a");
    let holders = cell.followers()[..3].to_vec();
    let written = write_to(&mut cell, &holders, owner, record);
    for holder in holders {
        let seat = cell.kill(holder);
        cell.join(seat, 1);
        cell.run(500);
    }
    assert_eq!(cell.record(cell.caller("a"), Command::Head), written);
}

#[test]
fn a_recovery_keeps_a_write_that_only_one_of_its_logs_holds() {
    for lone_holder in 2..5 {
        let mut cell = Cell::found(5, 0);
        let (owner, record) = cell.written_volume("a");
        let holders = [2, 3, 4].map(|seat| cell.on_seat(seat));
        let written = write_to(&mut cell, &holders, owner, record);
        cell.recover(&[0, 1, lone_holder]).unwrap();
        assert_eq!(cell.record(owner, Command::Head), Record { owner: None, ..written });
    }
}

#[test]
fn a_floor_keeps_what_was_acked_before_it_and_nothing_that_comes_after_its_receipt() {
    let mut cell = Cell::found(5, 0);
    let (owner, record) = cell.written_volume("a");
    let followers = cell.followers();
    let written = write_to(&mut cell, &followers[..3], owner, record);
    let lagging = followers[0];
    cell.node(lagging).deaf = true;
    cell.order(Action::ProgramFloor { program: "test".into(), version: 2 }).unwrap();

    assert_eq!(cell.ask(lagging, owner, next_write(written).0), None);
    cell.node(lagging).deaf = false;
    cell.run(200);
    let mut upgraded = cell.caller("a");
    upgraded.sender.security_version = 2;
    assert_eq!(cell.record(upgraded, Command::Head), written);
}

#[test]
fn an_idle_tip_is_folded_so_that_the_owner_sees_it_in_the_record() {
    let mut cell = Cell::found(3, 0);
    let (owner, record) = cell.written_volume("a");
    assert_ne!(cell.ask(cell.on_seat(0), owner, Command::Head), live(record));
    cell.run(11_000);
    assert_eq!(cell.ask(cell.on_seat(0), owner, Command::Head), live(record));
}
