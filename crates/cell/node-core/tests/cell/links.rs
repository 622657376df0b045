//! A leader whose host closes some of its links and ports.

use crate::harness::Cell;
use crate::moves::{migration, move_to, offer, two_cells};
use tallyguard_node_core::Output;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::frame::{Answer, Request};
use tallyguard_protocol::ids::{Digest, Hash, VolumeId};
use tallyguard_protocol::order::{Action, MovingVolume, Order};
use tallyguard_protocol::record::{Command, Record, VolumeState};
use tallyguard_protocol::status::SeatState;
use tallyguard_protocol::testbed::authenticated;

#[test]
fn an_order_reaches_the_leader_through_a_follower() {
    let mut cell = Cell::found(3, 0);
    let (sequence, action) = (cell.view().next_order, Action::NodeFloor(1));
    let order = cell.keys.signer.sign(Order { cell: cell.charter().id(), sequence, action });
    let reply = cell.admin(cell.followers()[0], AdminRequest::Order(Box::new(order)));
    let AdminReply::Receipt(receipt) = reply else { panic!("{reply:?}") };
    assert_eq!(receipt.verify(&cell.keys.authority).unwrap().1.outcome, Ok(()));
    assert_eq!(cell.view().node_floor, 1);
}

#[test]
fn a_follower_answers_every_request_but_passes_only_a_few_of_a_flood_to_the_leaders_log() {
    let mut cell = Cell::found(3, 0);
    let (leader, follower) = (cell.leader().unwrap(), cell.followers()[0]);
    let flood = |cell: &mut Cell| {
        for ticket in 0..100 {
            let request = AdminRequest::Inspect { volume: VolumeId([1; 16]), nonce: Hash([1; 32]) };
            cell.node(follower).node.admin(request, ticket);
        }
        cell.run(2000);
        let replies = std::mem::take(&mut cell.replies);
        assert_eq!(replies.len(), 100);
        replies.iter().filter(|&reply| *reply != AdminReply::NotLeader).count()
    };
    assert_eq!([flood(&mut cell), flood(&mut cell)], [5, 5]);
    cell.node(leader).deaf_to = Some(follower);
    assert_eq!(flood(&mut cell), 0);
}

#[test]
fn a_leader_cannot_give_away_the_vote_of_a_voter_that_the_others_reach() {
    let mut cell = Cell::found(5, 1);
    let (leader, spare) = (cell.leader().unwrap(), cell.on_seat(5));
    let victim = cell.followers().into_iter().find(|&member| member != spare).unwrap();
    cell.node(leader).deaf_to = Some(victim);
    cell.run(6000);
    assert_eq!(cell.node(spare).node.status().state, SeatState::Spare);

    // The others count their three seconds from now.
    cell.node(victim).paused = true;
    cell.run(3000);
    assert_eq!(cell.node(spare).node.status().state, SeatState::Spare);
    cell.run(1000);
    assert_eq!(cell.node(spare).node.status().state, SeatState::Voter);
}

#[test]
fn a_leader_that_hears_nobody_is_replaced() {
    let mut cell = Cell::found(3, 0);
    let leader = cell.leader().unwrap();
    cell.node(leader).deaf = true;
    cell.run(1500);
    assert!(cell.leader().is_some_and(|next| next != leader));
}

/// The leader takes a claim itself, and is cut off a moment later. Its new owner then writes through
/// a voter that has missed it all, sooner than any election could end.
#[test]
fn once_a_claim_is_answered_its_owner_can_write_through_any_voter_without_a_leader() {
    let mut answered = 0;
    for moment in 0..8 {
        let mut cell = Cell::found(5, 0);
        let (leader, behind) = (cell.leader().unwrap(), cell.followers()[0]);
        let caller = cell.caller("a");
        let request = |command| authenticated(Request { caller, serial: 0, command });
        cell.node(behind).deaf = true;
        cell.node(leader)
            .node
            .request(request(Command::Claim { epoch: 0, digest: Digest::EMPTY }), ());
        cell.run(moment);
        cell.node(leader).mute = true;
        cell.node(behind).deaf = false;
        cell.run(3);
        let Some(Answer::VolumeState(VolumeState::Live(record))) = cell.answers.pop() else {
            continue;
        };

        let write = Command::Advance { counter: record.counter + 1, digest: Digest([7; 32]) };
        cell.node(behind).node.request(request(write), ());
        cell.run(45);
        let expected = Record { counter: record.counter + 1, digest: Digest([7; 32]), ..record };
        assert_eq!(cell.answers, [Answer::VolumeState(VolumeState::Live(expected))], "at {moment}");
        answered += 1;
    }
    assert!((1..8).contains(&answered), "the cut came on both sides of the answer");
}

#[test]
fn a_leader_that_stalls_just_after_an_import_gets_longer_but_a_replay_earns_it_nothing() {
    let (mut from, mut to) = two_cells();
    from.written_volume("a");
    let volume = MovingVolume { born_in: from.rules.lineage(), name: "a".into() };
    from.order(move_to(to.charter(), vec![volume])).unwrap();
    let (_, import) = migration(&mut from);
    let mut outlasts_a_stall = || {
        offer(&mut to, import.clone()).unwrap();
        let leader = to.leader().unwrap();
        to.node(leader).mute = true;
        to.run(350);
        to.node(leader).mute = false;
        to.run(1000);
        to.leader() == Some(leader)
    };
    assert_eq!([outlasts_a_stall(), outlasts_a_stall()], [true, false]);
}

#[test]
fn no_import_shields_a_leader_that_holds_up_a_claim() {
    let (mut from, mut to) = two_cells();
    from.written_volume("a");
    let volume = MovingVolume { born_in: from.rules.lineage(), name: "a".into() };
    from.order(move_to(to.charter(), vec![volume])).unwrap();
    offer(&mut to, migration(&mut from).1).unwrap();
    let (leader, follower) = (to.leader().unwrap(), to.followers()[0]);
    to.node(leader).mute = true;
    to.answers.clear();
    let claim = Command::Claim { epoch: 0, digest: Digest::EMPTY };
    let request = Request { caller: to.caller("b"), serial: 0, command: claim };
    to.node(follower).node.request(authenticated(request), ());
    to.run(300);
    assert!(matches!(to.answers[..], [Answer::VolumeState(VolumeState::Live(_))]));
}

#[test]
fn two_voters_that_are_split_off_stop_serving_sooner_than_all_do_in_a_stall() {
    let turns_requests_away = |silent: usize| {
        let mut cell = Cell::found(5, 0);
        let (owner, _) = cell.written_volume("a");
        let members = cell.members();
        members[..silent].iter().for_each(|&member| cell.node(member).mute = true);
        cell.run(70);
        let (now, voter, mut outputs) = (cell.now, &mut cell.node(members[4]).node, Vec::new());
        voter.request(
            authenticated(Request { caller: owner, serial: 0, command: Command::Head }),
            (),
        );
        voter.poll(now, &mut outputs);
        outputs.iter().any(|output| matches!(output, Output::Redirect(())))
    };
    assert_eq!([2, 3, 5].map(turns_requests_away), [false, true, false]);
}

/// The leader's host resets its links, and brings back all but one just as the voter beyond that one
/// has begun a term. The others follow the leader again, so that voter is alone in its term.
#[test]
fn a_voter_whose_campaign_came_too_late_boots_programs_with_no_link_to_the_leader() {
    let mut left_ahead = 0;
    for moment in 0..8 {
        let mut cell = Cell::found(3, 0);
        let (leader, followers) = (cell.leader().unwrap(), cell.followers());
        let (candidate, other, peer) = (followers[0], followers[1], cell.node(leader).peer);
        cell.node(leader).node.link_down(candidate);
        followers.iter().for_each(|&member| cell.node(member).node.link_down(leader));
        cell.run(moment);
        cell.node(candidate).mute = true;
        cell.node(other).node.link_up(peer);
        cell.run(45);
        cell.node(candidate).mute = false;
        let [ours, theirs] = [candidate, other].map(|it| cell.node(it).node.status().term);
        left_ahead += usize::from(ours > theirs && cell.leader() == Some(leader));

        cell.run(500);
        let claim = Command::Claim { epoch: 0, digest: Digest::EMPTY };
        let request = Request { caller: cell.caller("a"), serial: 0, command: claim };
        cell.node(candidate).node.request(authenticated(request), ());
        cell.run(100);
        let answers = &cell.answers[..];
        assert!(matches!(answers, [Answer::VolumeState(VolumeState::Live(_))]), "at {moment}");
    }
    assert!(left_ahead > 0, "no moment left the candidate alone in its term");
}
