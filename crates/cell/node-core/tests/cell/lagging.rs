//! Voters that hear their peers' rounds but not the leader's log, and a drain that takes long.

use crate::harness::Cell;
use crate::programs::{claim, named};
use crate::quorum::{live, next_write, write_to};
use tallyguard_protocol::admin::AdminReply;
use tallyguard_protocol::frame::{Answer, Caller, Request};
use tallyguard_protocol::ids::{Digest, VolumeId};
use tallyguard_protocol::order::{Action, MovingVolume, OrderRefused};
use tallyguard_protocol::record::{CLAIM_JUMP, Command, Record};
use tallyguard_protocol::signed::Statement;
use tallyguard_protocol::testbed::authenticated;

#[test]
fn a_voter_that_has_seen_a_freeze_but_not_its_end_holds_up_no_write() {
    for lagging in 0..4 {
        let mut cell = Cell::found(5, 0);
        let (owner, record) = cell.written_volume("a");
        let (leader, mut followers) = (cell.leader(), cell.followers());
        let lagging = followers.remove(lagging);
        let before = cell.node(lagging).node.status().applied;
        let volumes = named(&cell, &["a"]);
        cell.give(Action::SetProgram { volumes, program: "test".into() });
        while cell.node(lagging).node.status().applied == before {
            cell.run(1);
        }
        cell.node(lagging).deaf_to = leader;
        cell.run(20);
        let (advance, written) = next_write(record);
        assert_eq!(cell.ask(followers[0], owner, advance), live(written));
    }
}

#[test]
fn a_floor_binds_a_voter_that_never_heard_of_it_though_the_leader_dies_after_its_receipt() {
    let mut cell = Cell::found(5, 0);
    let (outdated, record) = cell.written_volume("a");
    let (leader, lagging) = (cell.leader().unwrap(), cell.followers()[0]);
    cell.node(lagging).deaf_to = Some(leader);
    cell.order(Action::ProgramFloor { program: "test".into(), version: 2 }).unwrap();

    // Every other voter answers its rounds, and stores the write.
    for command in [Command::Head, next_write(record).0] {
        assert_eq!(cell.ask(lagging, outdated, command), None);
    }
    assert!(cell.node(lagging).node.status().view.unwrap().program_floors.is_empty());
    cell.answers.clear();
    cell.kill(leader);
    cell.run(500);
    assert_eq!(cell.answers, [Answer::VersionTooLow { floor: 2 }; 2]);

    let mut current = cell.caller("a");
    current.sender.security_version = 2;
    for voter in cell.members() {
        assert_eq!(cell.ask(voter, current, Command::Head), live(record));
    }
}

#[test]
fn one_honest_holder_keeps_a_write_though_another_log_has_an_earlier_one_and_none_has_the_claim() {
    for honest in 0..2 {
        let mut cell = Cell::found(5, 0);
        let (leader, followers) = (cell.leader().unwrap(), cell.followers());
        let hostile = [leader, followers[2], followers[3]];
        let before_the_claim = hostile.map(|member| cell.disk_of(member).len());
        followers[..2].iter().for_each(|&member| cell.node(member).deaf_to = Some(leader));
        let owner = cell.caller("a");
        let claimed = cell.record(owner, claim(Record::UNBORN));
        let first =
            write_to(&mut cell, &[followers[2], followers[0], followers[1]], owner, claimed);
        let holders = [followers[2], followers[3], followers[honest]];
        let second = write_to(&mut cell, &holders, owner, first);

        for (member, length) in hostile.into_iter().zip(before_the_claim) {
            cell.disk_of(member).truncate(length);
        }
        cell.recover(&[0, 1, 2, 3, 4]).unwrap();
        let recovered = cell.record(owner, Command::Head);
        assert_eq!((recovered.counter, recovered.digest), (second.counter, second.digest));
    }
}

#[test]
fn an_order_that_fails_while_a_floor_closes_gets_no_receipt_for_success() {
    let mut cell = Cell::found(3, 0);
    let (leader, program) = (cell.leader().unwrap(), cell.caller("a"));
    let write = Command::Advance { counter: CLAIM_JUMP + 1, digest: Digest([1; 32]) };
    for command in [claim(Record::UNBORN), write] {
        for number in 0..30_000 {
            let volume = VolumeId::new(cell.rules.lineage(), &number.to_string());
            let request = Request { caller: Caller { volume, ..program }, serial: 0, command };
            cell.node(leader).node.request(authenticated(request), ());
        }
        cell.run(200);
    }
    let stranger = MovingVolume { born_in: cell.keys.rules(3, 0).lineage(), name: "a".into() };
    let floor = Action::ProgramFloor { program: "other".into(), version: 2 };
    let doomed = Action::SetProgram { volumes: vec![stranger.clone()], program: "test".into() };
    let orders = [floor, doomed, Action::CancelPermit].map(|action| {
        let order = cell.give(action);
        cell.run(8);
        order
    });
    assert_eq!((cell.view().next_order, cell.replies.len()), (4, 0), "the floor is still closing");

    cell.run(200);
    let outcome = cell.replies.iter().find_map(|reply| {
        let AdminReply::Receipt(receipt) = reply else { return None };
        let receipt = receipt.statement.unverified();
        (receipt.subject == orders[1].hash()).then(|| receipt.outcome.clone())
    });
    assert_eq!(outcome, Some(Err(OrderRefused::NotHere(stranger.id()))));
}
