use crate::harness::Cell;
use crate::programs::claim;
use crate::quorum::{live, next_write};
use tallyguard_protocol::founding::DraftError;
use tallyguard_protocol::frame::{Caller, Request};
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::record::{Command, Record, generation_of};
use tallyguard_protocol::status::{Condition, SeatState};
use tallyguard_protocol::testbed::authenticated;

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
fn claims_that_keep_coming_share_their_syncs_and_are_still_answered_promptly() {
    let mut cell = Cell::found(3, 0);
    let (members, template) = (cell.members(), cell.caller("a"));
    let commits = |cell: &mut Cell| cell.disk_of(members[0]).len();
    let mut before = 0;
    for number in 0..900 {
        if number == 300 {
            before = commits(&mut cell);
        }
        let caller = Caller { volume: crate::growth::numbered(&cell, number), ..template };
        let request = authenticated(Request { caller, serial: 0, command: claim(Record::UNBORN) });
        cell.node(members[number as usize % 3]).node.request(request, ());
        cell.run(1);
        assert!(cell.answers.len() as u64 + 25 > number, "at {number}");
    }
    assert!(commits(&mut cell) - before <= 110, "{}", commits(&mut cell) - before);
}

#[test]
fn a_voter_that_wakes_from_a_pause_turns_requests_away_until_it_has_caught_up() {
    let mut cell = Cell::found(3, 0);
    let (owner, record) = cell.written_volume("a");
    let (advance, written) = next_write(record);
    let (leader, paused) = (cell.leader().unwrap(), cell.followers()[0]);
    cell.node(paused).paused = true;
    cell.written_volume("b");
    cell.run(300);
    cell.node(paused).paused = false;
    cell.node(paused).deaf_to = Some(leader);
    cell.run(30);
    assert_eq!(cell.ask(paused, owner, advance), None);
    cell.node(paused).deaf_to = None;
    cell.run(50);
    assert_eq!(cell.ask(paused, owner, advance), live(written));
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
    // A node with no state cannot know that the two survivors are no majority.
    for status in cell.nodes.values().map(|running| running.node.status()) {
        let knows = status.view.is_some();
        let expected = if knows { Condition::MajorityRestarted } else { Condition::NoMajority };
        assert_eq!((status.condition, knows), (expected, status.seat >= Some(3)));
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

#[test]
fn a_leader_does_not_take_a_pause_of_the_whole_cell_for_deafness() {
    let mut cell = Cell::found(3, 0);
    let leader = cell.leader().unwrap();
    for paused in [true, false] {
        cell.nodes.values_mut().for_each(|running| running.paused = paused);
        for _ in 0..3000 {
            cell.run(1);
            assert_eq!(cell.node(leader).node.status().leader, Some(leader));
        }
    }
}
