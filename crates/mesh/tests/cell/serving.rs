use crate::harness::Cell;
use crate::programs::claim;
use crate::quorum::{live, next_write};
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::founding::DraftError;
use tallyguard_protocol::frame::Caller;
use tallyguard_protocol::ids::{Hash, MemberId};
use tallyguard_protocol::order::{Action, Halt, SurvivorHalt};
use tallyguard_protocol::record::{Command, Record, generation_of};
use tallyguard_protocol::signed::Signed;
use tallyguard_protocol::status::{Condition, SeatState};

fn assert_answers_nothing(cell: &mut Cell, member: MemberId, owner: Caller, record: Record) {
    let other = cell.caller("a");
    let requests = [
        (owner, Command::Head),
        (other, Command::Head),
        (other, claim(Record::UNBORN)),
        (other, next_write(record).0),
        (owner, next_write(record).0),
    ];
    for (caller, command) in requests {
        assert_eq!(cell.ask(member, caller, command), None, "{command:?}");
    }
}

#[test]
fn a_spare_and_a_clone_answer_nothing() {
    let mut cell = Cell::found(5, 1);
    let (owner, record) = cell.written_volume("a");
    let (spare, clone) = (cell.on_seat(5), cell.join(0, 1));
    cell.run(500);
    assert_eq!(cell.node(spare).node.status().state, SeatState::Spare);
    assert_answers_nothing(&mut cell, spare, owner, record);
    assert_answers_nothing(&mut cell, clone, owner, record);
}

#[test]
fn no_voter_answers_from_its_own_state() {
    for seat in 0..5 {
        let mut cell = Cell::found(5, 0);
        let (owner, record) = cell.written_volume("a");
        // It still hears the others' heartbeats, so it has no reason to stop serving.
        let voter = cell.on_seat(seat);
        let others = cell.members().into_iter().filter(|&member| member != voter);
        others.take(3).for_each(|other| cell.node(other).deaf_to = Some(voter));
        assert_answers_nothing(&mut cell, voter, owner, record);
    }
}

#[test]
fn a_stalled_minority_of_disks_delays_nothing_and_a_stalled_majority_stops_every_write_and_boot() {
    let mut cell = Cell::found(5, 0);
    let (leader, followers) = (cell.leader().unwrap(), cell.followers());
    cell.node(leader).disk_stalled = true;
    cell.node(followers[0]).disk_stalled = true;
    let (owner, record) = cell.written_volume("a");
    assert_eq!(cell.record(owner, Command::Head), record);

    cell.node(followers[1]).disk_stalled = true;
    let (advance, written) = next_write(record);
    for voter in cell.members() {
        assert_eq!(cell.ask(voter, owner, advance), None);
        assert_eq!(cell.ask(voter, cell.caller("a"), Command::Head), None);
        assert_eq!(cell.ask(voter, cell.caller("b"), claim(Record::UNBORN)), None);
        // A read syncs nothing, so the owner's is confirmed. It must not show the unsynced write.
        assert_eq!(cell.ask(voter, owner, Command::Head), live(record));
    }

    cell.node(followers[1]).disk_stalled = false;
    cell.run(100);
    assert_eq!(cell.record(owner, Command::Head), written);
}

#[test]
fn a_leader_with_a_stalled_disk_hands_over() {
    let mut cell = Cell::found(5, 0);
    let leader = cell.leader().unwrap();
    cell.node(leader).disk_stalled = true;
    let (caller, record) = cell.written_volume("a");
    cell.run(1500);
    assert_ne!(cell.leader(), Some(leader));
    assert_eq!(cell.record(caller, Command::Head), record);
}

#[test]
fn a_leader_that_is_heard_but_hears_nobody_makes_way_as_fast_as_a_silent_one() {
    let mut cell = Cell::found(5, 0);
    let (leader, (caller, record)) = (cell.leader().unwrap(), cell.written_volume("a"));
    cell.node(leader).deaf = true;
    cell.run(160);
    assert_ne!(cell.leader().unwrap(), leader);
    assert_eq!(cell.record(caller, Command::Head), record);
}

#[test]
fn a_restarted_majority_stays_closed_until_a_recovery() {
    let mut cell = Cell::found(5, 0);
    let (caller, before) = cell.written_volume("a");
    for seat in 0..3 {
        cell.kill(cell.on_seat(seat));
    }
    (0..3).for_each(|seat| _ = cell.join(seat, 1));
    cell.run(5000);
    assert_eq!(cell.leader(), None);
    for running in cell.nodes.values() {
        assert_eq!(running.node.status().condition, Condition::MajorityRestarted);
    }

    assert!(matches!(cell.recover(&[0, 1]), Err(DraftError::TooFewLogs(_))));
    cell.recover(&[0, 1, 4]).unwrap();
    let after = cell.record(caller, Command::Head);
    assert_eq!((after.counter, after.digest, after.owner), (before.counter, before.digest, None));
    let claimed =
        cell.record(cell.caller("a"), Command::Claim { epoch: after.epoch, digest: after.digest });
    assert_eq!(generation_of(claimed.counter), 1);

    (2..4).for_each(|seat| _ = cell.join(seat, 1));
    cell.run(500);
    assert_eq!(cell.view().failures_tolerated, 2);
}

#[test]
fn a_halt_needs_the_root_threshold_and_leaves_a_marked_log() {
    let mut cell = Cell::found(3, 0);
    cell.written_volume("a");
    let mut halt = Signed::by(Halt { cell: cell.charter().id() }, &cell.keys.roots[0]);
    assert!(matches!(
        cell.admin(cell.on_seat(0), AdminRequest::Halt(halt.clone())),
        AdminReply::Refused(_)
    ));

    cell.keys.sign_as_roots(&mut halt);
    assert_eq!(cell.admin(cell.on_seat(0), AdminRequest::Halt(halt)), AdminReply::Done);
    assert_eq!(cell.nodes.len(), 2);
    cell.recover(&[0, 1, 2]).unwrap();
    let found = &cell.charter().body.recovery.as_ref().unwrap().found;
    assert_eq!(found.iter().map(|(_, log)| log.halted).collect::<Vec<_>>(), [true, false, false]);
}

#[test]
fn a_current_signing_key_halts_only_a_node_that_has_lost_its_majority() {
    let mut cell = Cell::found(3, 0);
    let retired = cell.keys.signer.clone();
    cell.keys.signer = cell.keys.signer(2);
    cell.order(Action::SignerFloor(2)).unwrap();
    let survivor = cell.on_seat(0);
    for request in [AdminRequest::HaltChallenge, halt_by(&cell.keys.signer, &cell, Hash([0; 32]))] {
        assert_refused(cell.admin(survivor, request), "has not lost its majority");
    }

    for seat in [1, 2] {
        cell.kill(cell.on_seat(seat));
    }
    cell.run(3000);
    let challenge = challenge_of(&mut cell, survivor);
    let [by_retired, by_current] =
        [&retired, &cell.keys.signer].map(|key| halt_by(key, &cell, challenge));
    assert!(matches!(cell.admin(survivor, by_retired), AdminReply::Refused(_)));
    assert_eq!(cell.admin(survivor, by_current), AdminReply::Done);
}

#[test]
fn a_signing_keys_halt_order_is_void_once_the_outage_has_passed() {
    let mut cell = Cell::found(3, 0);
    let [first, second, third] = [0, 1, 2].map(|seat| cell.on_seat(seat));
    let deafen = |cell: &mut Cell, deaf: bool| {
        [first, second, third].into_iter().for_each(|member| cell.node(member).deaf = deaf);
        cell.run(3000);
    };
    deafen(&mut cell, true);
    let challenge = challenge_of(&mut cell, first);
    let kept = halt_by(&cell.keys.signer, &cell, challenge);
    assert_eq!(challenge_of(&mut cell, first), challenge);
    challenge_of(&mut cell, second);
    assert_refused(cell.admin(second, kept.clone()), "present outage");

    deafen(&mut cell, false);
    assert_refused(cell.admin(first, kept.clone()), "has not lost its majority");
    deafen(&mut cell, true);
    assert_refused(cell.admin(first, kept.clone()), "present outage");
    let challenge = challenge_of(&mut cell, first);
    assert_refused(cell.admin(first, kept), "present outage");
    let fresh = halt_by(&cell.keys.signer, &cell, challenge);
    assert_eq!(cell.admin(first, fresh), AdminReply::Done);
}

fn challenge_of(cell: &mut Cell, member: MemberId) -> Hash {
    match cell.admin(member, AdminRequest::HaltChallenge) {
        AdminReply::HaltChallenge(challenge) => challenge,
        other => panic!("{other:?}"),
    }
}

fn halt_by(key: &Signer, cell: &Cell, challenge: Hash) -> AdminRequest {
    let halt = Halt { cell: cell.charter().id() };
    AdminRequest::HaltIfClosed(Box::new(
        key.sign(SurvivorHalt { halt, challenges: vec![challenge] }),
    ))
}

#[track_caller]
fn assert_refused(reply: AdminReply, words: &str) {
    assert!(matches!(&reply, AdminReply::Refused(why) if why.contains(words)), "{reply:?}");
}

#[test]
fn a_member_with_a_dead_disk_stops_queueing_and_comes_back_with_it() {
    let mut cell = Cell::found(3, 0);
    let (leader, follower) = (cell.leader().unwrap(), cell.followers()[0]);
    cell.node(follower).disk_stalled = true;
    cell.written_volume("a");
    cell.run(25 * 60 * 1000);
    assert_eq!(cell.node(follower).node.status().leader, None);

    cell.node(follower).disk_stalled = false;
    cell.run(1000);
    assert_eq!((cell.leader(), cell.view().healthy), (Some(leader), true));
}
