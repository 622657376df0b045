//! A founder that syncs no checkpoint gives its vote to a vacant member before the activation.

use crate::harness::Cell;
use tallyguard_protocol::activation::Activation;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::record::Command;

/// A successor whose founders have synced nothing yet, and those of them that do not start it.
fn opening(voters: u8) -> (Cell, Vec<MemberId>) {
    let mut cell = Cell::found(voters, 0);
    (cell.time_to_open, cell.stalls_disks) = (0, true);
    cell.recover_inactive(&Vec::from_iter(0..voters.into())).unwrap();
    (cell.time_to_open, cell.stalls_disks) = (500, false);
    cell.nodes.values_mut().for_each(|it| it.disk_stalled = false);
    let first = cell.charter().body.bootstrap_node;
    let others = cell.members().into_iter().filter(|&it| it != first).collect();
    (cell, others)
}

/// Repeats the activation as the tools do, and returns how many seconds that took.
fn activate(cell: &mut Cell) -> u64 {
    let (began, order) =
        (cell.now, Box::new(cell.keys.signer.sign(Activation::of(cell.charter()))));
    let request = AdminRequest::ActivateSuccessor(order, cell.keys.confirm(cell.charter()));
    loop {
        cell.run(100);
        let reply = cell.leader().map(|leader| cell.admin(leader, request.clone()));
        if matches!(reply, Some(AdminReply::Receipt(_))) {
            return (cell.now - began).as_secs();
        }
        assert!((cell.now - began).as_secs() < 30, "{reply:?}");
    }
}

fn voters(cell: &Cell) -> Vec<MemberId> {
    let log = cell.log_of(cell.leader().unwrap()).unwrap().unwrap();
    let [voters] = &log.summary().voter_sets[..] else { panic!("a change of voters is open") };
    voters.iter().map(|voter| voter.member).collect()
}

#[test]
fn founders_that_die_first_are_vacated_and_one_more_disk_can_be_lost() {
    for size in [3, 5] {
        let (mut cell, others) = opening(size);
        let (dead, [lost, ..]) = others.split_at(usize::from(size / 2)) else { panic!() };
        cell.wipe_disks_of(dead);
        let seats = Vec::from_iter(dead.iter().map(|&it| cell.kill(it)));
        activate(&mut cell);
        assert!(
            seats.iter().all(|&seat| voters(&cell).contains(&cell.charter().vacant_member(seat)))
        );

        let (owner, record) = cell.written_volume("a");
        cell.wipe_disks_of(&[*lost]);
        cell.recover(&Vec::from_iter(0..size.into())).unwrap();
        assert_eq!(cell.record(owner, Command::Head).digest, record.digest);
    }
}

#[test]
fn a_founder_that_is_heard_gets_longer_but_cannot_hold_the_activation_up_for_ever() {
    let (mut cell, others) = opening(3);
    cell.node(others[0]).disk_stalled = true;
    cell.run(8000);
    assert!(voters(&cell).contains(&others[0]));
    activate(&mut cell);
    assert!(!voters(&cell).contains(&others[0]));
}

#[test]
fn a_slow_founder_keeps_its_vote_and_the_activation_follows_its_first_sync() {
    let (mut cell, others) = opening(3);
    cell.node(others[0]).disk_stalled = true;
    cell.run(5000);
    cell.node(others[0]).disk_stalled = false;
    assert_eq!(activate(&mut cell), 0);
    assert!(voters(&cell).contains(&others[0]));
}

#[test]
fn the_leaders_host_cannot_drop_a_founder_by_not_hearing_it() {
    let (mut cell, others) = opening(5);
    let seat = |cell: &mut Cell, member| cell.node(member).seat;
    let first = cell.charter().body.bootstrap_node;
    let unheard = seat(&mut cell, others[0]);
    let leaders = seat(&mut cell, first);
    cell.held.insert((unheard, leaders), Default::default());
    cell.run(15_000);
    assert!(voters(&cell).contains(&others[0]));
    cell.held.clear();
    activate(&mut cell);
    assert!(voters(&cell).contains(&others[0]));
}

#[test]
fn a_joiner_takes_the_vacated_seat() {
    let (mut cell, others) = opening(3);
    let seat = cell.kill(others[0]);
    activate(&mut cell);
    let joiner = cell.join(seat, 1);
    cell.run(2000);
    assert!(voters(&cell).contains(&joiner) && cell.view().healthy);
}

#[test]
fn the_leaders_host_cannot_skip_the_wait_with_a_fast_clock() {
    let (mut cell, others) = opening(3);
    cell.wipe_disks_of(&others[..1]);
    cell.kill(others[0]);
    let first = cell.charter().body.bootstrap_node;
    cell.node(first).clock_rate = 4;
    activate(&mut cell);
    assert!(!voters(&cell).contains(&others[0]));

    let (owner, record) = cell.written_volume("a");
    cell.wipe_disks_of(&[first]);
    cell.recover(&[0, 1, 2]).unwrap();
    assert_eq!(cell.record(owner, Command::Head).digest, record.digest);
}

/// It may come back, and a cell that serves may then need its vote.
#[test]
fn a_founder_that_dies_after_the_activation_is_never_vacated() {
    let (mut cell, others) = opening(5);
    let first = cell.charter().body.bootstrap_node;
    activate(&mut cell);
    cell.kill(others[0]);
    cell.run(15_000);
    assert_eq!(cell.leader(), Some(first));
    assert!(voters(&cell).contains(&others[0]));
}

#[test]
fn a_cell_is_activated_though_its_leader_cannot_hear_one_founder() {
    let (mut cell, others) = opening(3);
    let first = cell.charter().body.bootstrap_node;
    let link = (cell.node(others[0]).seat, cell.node(first).seat);
    cell.held.insert(link, Default::default());
    activate(&mut cell);
}
