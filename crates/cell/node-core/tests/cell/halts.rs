//! Who can halt a node, and for how long an order to do so holds.

use crate::harness::Cell;
use crate::order_turns::provisioning_key;
use std::time::Duration;
use tallyguard_node_core::Retention;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::ids::{Hash, MemberId};
use tallyguard_protocol::order::{Action, Halt, RootHalt, SurvivorHalt};
use tallyguard_protocol::signed::Signed;
use tallyguard_protocol::status::Condition;

#[test]
fn a_halt_needs_the_root_threshold_and_leaves_a_marked_log() {
    let mut cell = Cell::found(3, 0);
    cell.written_volume("a");
    let mut halt = Signed::by(draft_for_roots(&mut cell), &cell.keys.roots[0]);
    assert!(matches!(
        cell.admin(cell.on_seat(0), AdminRequest::RootHalt(halt.clone())),
        AdminReply::Refused(_)
    ));

    cell.keys.sign_as_roots(&mut halt);
    assert_eq!(cell.admin(cell.on_seat(0), AdminRequest::RootHalt(halt)), AdminReply::Done);
    assert_eq!(cell.nodes.len(), 2);
    cell.recover(&[0, 1, 2]).unwrap();
    let found = &cell.charter().body.recovery.as_ref().unwrap().found;
    assert_eq!(found.iter().map(|(_, log)| log.halted).collect::<Vec<_>>(), [true, false, false]);
}

#[test]
fn the_roots_order_is_void_for_a_later_launch_and_after_any_other_order() {
    let mut cell = Cell::found(3, 0);
    let mut kept = Signed::draft(draft_for_roots(&mut cell));
    cell.keys.sign_as_roots(&mut kept);
    let kept = AdminRequest::RootHalt(kept);
    assert_eq!(cell.admin(cell.on_seat(0), kept.clone()), AdminReply::Done);
    let restarted = cell.join(0, 1);
    for _ in 0..2 {
        assert_refused(cell.admin(restarted, kept.clone()), "has expired");
        cell.run(2000);
    }
    cell.order(Action::Skip).unwrap();

    let mut bare = Signed::draft(RootHalt { cell: cell.charter().id(), challenges: Vec::new() });
    cell.keys.sign_as_roots(&mut bare);
    let mut lasting = Signed::draft(Halt { cell: cell.charter().id() });
    cell.keys.sign_as_roots(&mut lasting);
    for member in cell.members() {
        assert_refused(cell.admin(member, kept.clone()), "has expired");
        assert_refused(cell.admin(member, AdminRequest::RootHalt(bare.clone())), "has expired");
        let request = AdminRequest::Halt(lasting.clone());
        assert_refused(cell.admin(member, request), "would never expire");
    }
    assert!(cell.view().healthy);
}

#[test]
fn the_roots_order_outlasts_a_limited_keys_orders_and_any_replay() {
    let mut cell = Cell::found(3, 0);
    let earlier = cell.give(Action::Skip);
    cell.run(50);
    let mut order = Signed::draft(draft_for_roots(&mut cell));
    cell.keys.sign_as_roots(&mut order);
    cell.send_order(earlier).unwrap();
    cell.keys.signer = provisioning_key(&cell, 3);
    for _ in 0..3 {
        cell.order(Action::Skip).unwrap();
    }
    for member in cell.members() {
        assert_eq!(cell.admin(member, AdminRequest::RootHalt(order.clone())), AdminReply::Done);
    }
}

#[test]
fn a_withdrawal_holds_though_a_limited_key_has_given_the_same_order_first() {
    let mut cell = Cell::found(3, 0);
    let mut order = Signed::draft(draft_for_roots(&mut cell));
    cell.keys.sign_as_roots(&mut order);
    let limited = provisioning_key(&cell, 3);
    let unlimited = std::mem::replace(&mut cell.keys.signer, limited);
    let withdrawal = cell.give(Action::Skip);
    cell.run(50);
    cell.keys.signer = unlimited;
    cell.send_order(withdrawal).unwrap();
    for member in cell.members() {
        assert_refused(cell.admin(member, AdminRequest::RootHalt(order.clone())), "has expired");
    }
}

#[test]
fn a_withdrawal_holds_at_a_node_that_learns_of_it_by_a_snapshot() {
    let mut cell = Cell::found_with(Retention { in_memory: 0, ..Retention::default() }, 3);
    let mut order = Signed::draft(draft_for_roots(&mut cell));
    cell.keys.sign_as_roots(&mut order);
    let behind = cell.followers()[0];
    let limited = provisioning_key(&cell, 3);
    let unlimited = std::mem::replace(&mut cell.keys.signer, limited.clone());
    cell.order(Action::Skip).unwrap();
    cell.node(behind).paused = true;
    cell.keys.signer = unlimited;
    cell.order(Action::Skip).unwrap();
    cell.keys.signer = limited;
    (0..100).for_each(|_| cell.order(Action::Skip).unwrap());
    cell.node(behind).paused = false;
    cell.run(1000);
    assert!(cell.node(behind).parts_sent > 0);
    for _ in 0..2 {
        assert_refused(cell.admin(behind, AdminRequest::RootHalt(order.clone())), "has expired");
        cell.order(Action::Skip).unwrap();
    }
}

#[test]
fn the_roots_order_holds_for_a_day_and_no_longer() {
    let mut cell = Cell::found(3, 0);
    cell.now += Duration::from_mins(59);
    cell.run(1);
    let mut kept = Signed::draft(draft_for_roots(&mut cell));
    cell.keys.sign_as_roots(&mut kept);
    cell.now += Duration::from_hours(24);
    cell.run(1);
    assert_eq!(cell.admin(cell.on_seat(0), AdminRequest::RootHalt(kept.clone())), AdminReply::Done);
    cell.now += Duration::from_hours(1);
    cell.run(1);
    for member in cell.members() {
        assert_refused(cell.admin(member, AdminRequest::RootHalt(kept.clone())), "has expired");
    }
}

#[test]
fn no_time_without_a_leader_lets_a_signing_key_halt_a_node_that_has_its_links() {
    let mut cell = Cell::found(3, 0);
    let mut leaderless = 0;
    let mut ask_everyone = |cell: &mut Cell| {
        for member in cell.members() {
            let node = &mut cell.node(member).node;
            leaderless += usize::from(node.status().condition == Condition::NoMajority);
            node.admin(AdminRequest::HaltChallenge, 0);
        }
        cell.run(1);
        assert!(!cell.replies.drain(..).any(|it| matches!(it, AdminReply::HaltChallenge(_))));
    };
    let seat = cell.node(cell.leader().unwrap()).seat;
    cell.give(Action::Permit(seat));
    (0..300).for_each(|_| ask_everyone(&mut cell));

    // A node restarts, and then no message gets through for a long time.
    cell.kill(cell.on_seat(seat));
    cell.join(seat, 1);
    (0..1000).for_each(|_| ask_everyone(&mut cell));
    cell.nodes.values_mut().for_each(|running| running.deaf = true);
    (0..3000).for_each(|_| ask_everyone(&mut cell));
    assert!(leaderless > 3000);
}

#[test]
fn nodes_with_no_seat_do_not_take_each_other_for_a_restarted_majority() {
    let mut cell = Cell::found(3, 0);
    let voters = cell.members();
    let seatless = [7, 8].map(|machine| cell.join(machine, 1));
    cell.run(500);
    // The voters lose their leader, and the others still hear them.
    voters.into_iter().for_each(|voter| cell.node(voter).deaf = true);
    cell.run(3000);
    for member in seatless {
        assert_refused(cell.admin(member, AdminRequest::HaltChallenge), "just stop it");
    }
}

#[test]
fn clones_beside_frozen_voters_obey_a_signing_key_only_once_those_are_gone() {
    let mut cell = Cell::found(3, 0);
    let voters = cell.members();
    let clones = [0, 1].map(|seat| cell.join(seat, 1));
    cell.run(500);
    voters.iter().for_each(|&voter| cell.node(voter).paused = true);
    cell.run(1000);
    assert_refused(cell.admin(clones[0], AdminRequest::HaltChallenge), "has not lost its majority");

    voters.into_iter().for_each(|voter| _ = cell.kill(voter));
    cell.run(100);
    challenge_of(&mut cell, clones[0]);
}

/// The node has a link to every voter of a healthy cell, but it has missed some changes of voters.
#[test]
fn a_node_with_an_old_view_obeys_no_signing_key_while_it_has_its_links() {
    for (voters, spares, hears) in [(3, 1, false), (5, 0, false), (3, 1, true), (5, 0, true)] {
        let mut cell = Cell::found(voters, spares);
        let behind = cell.on_seat((voters + spares - 1).into());
        cell.node(behind).paused = true;
        for seat in 0..=u16::from(voters / 2) {
            cell.kill(cell.on_seat(seat));
            cell.join(seat, 1);
            cell.run(4000);
        }
        cell.written_volume("the cell serves");
        cell.node(behind).paused = false;
        cell.node(behind).deaf = true;
        cell.run(3000);
        cell.node(behind).deaf = !hears;
        assert!(!is_halted_by_a_signing_key(&mut cell, behind), "{voters}, {spares}, {hears}");
    }
}

#[test]
fn nor_does_it_when_the_votes_have_moved_to_other_machines() {
    let mut cell = Cell::found(3, 3);
    let behind = cell.on_seat(5);
    cell.run(500);
    cell.node(behind).paused = true;
    for seat in [0, 1] {
        cell.kill(cell.on_seat(seat));
        cell.run(5000);
    }
    cell.written_volume("the cell serves");
    cell.node(behind).paused = false;
    cell.node(behind).deaf = true;
    cell.run(3000);
    assert!(!is_halted_by_a_signing_key(&mut cell, behind));
}

#[test]
fn a_node_does_not_obey_a_signing_key_on_what_it_heard_before_a_pause() {
    let mut cell = Cell::found(3, 1);
    let behind = cell.on_seat(3);
    cell.run(500);
    let voters = [0, 1, 2].map(|seat| cell.on_seat(seat));
    cell.held.extend([0, 1, 2].map(|seat| ((seat, 3), Default::default())));
    voters.into_iter().for_each(|voter| cell.node(behind).node.link_down(voter));
    cell.run(1000);
    // It hears the two successors only while they are strangers.
    for seat in [0, 1] {
        cell.node(behind).paused = true;
        cell.kill(cell.on_seat(seat));
        cell.held.insert((seat, 3), Default::default());
        let successor = cell.join(seat, 1);
        cell.run(4000);
        let first_words = cell.held.get_mut(&(seat, 3)).unwrap().pop_front().unwrap();
        cell.node(behind).node.receive(successor, first_words);
    }
    cell.written_volume("the cell serves");
    cell.node(behind).paused = false;
    assert!(!is_halted_by_a_signing_key(&mut cell, behind));
}

#[test]
fn neither_spares_nor_one_silent_peer_keep_a_survivor_from_obeying() {
    let mut cell = Cell::found(5, 2);
    cell.run(500);
    for seat in [0, 1, 2] {
        cell.kill(cell.on_seat(seat));
    }
    cell.join(0, 1);
    cell.run(3000);
    cell.node(cell.on_seat(3)).mute = true;
    cell.run(500);
    let survivor = cell.on_seat(4);
    assert!(is_halted_by_a_signing_key(&mut cell, survivor));
}

fn is_halted_by_a_signing_key(cell: &mut Cell, member: MemberId) -> bool {
    cell.node(member).node.admin(AdminRequest::HaltChallenge, 0);
    cell.run(1);
    let Some(AdminReply::HaltChallenge(challenge)) = cell.replies.pop() else { return false };
    let order = halt_by(&cell.keys.signer, cell, challenge);
    cell.node(member).node.admin(order, 0);
    cell.run(1000);
    cell.replies.pop() == Some(AdminReply::Done)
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
        let peers = [first, second, third].map(|member| cell.node(member).peer);
        for running in cell.nodes.values_mut() {
            running.deaf = deaf;
            for peer in peers {
                if deaf { running.node.link_down(peer.member) } else { running.node.link_up(peer) }
            }
        }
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

fn draft_for_roots(cell: &mut Cell) -> RootHalt {
    let members = cell.members();
    let challenge = |member| match cell.admin(member, AdminRequest::RootHaltChallenge) {
        AdminReply::HaltChallenge(challenge) => challenge,
        other => panic!("{other:?}"),
    };
    let challenges = members.into_iter().map(challenge).collect();
    RootHalt { cell: cell.charter().id(), challenges }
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
