use crate::harness::Cell;
use tallyguard_protocol::record::Command;
use tallyguard_protocol::status::SeatState;

#[test]
fn each_leader_in_turn_is_killed_and_comes_back_as_a_new_member() {
    let mut cell = Cell::found(5, 0);
    let (caller, record) = cell.written_volume("a");
    for _ in 0..10 {
        let seat = cell.kill(cell.leader().unwrap());
        cell.run(30);
        assert_eq!(cell.record(caller, Command::Head), record);
        let joiner = cell.join(seat, 1);
        cell.run(300);
        assert_eq!(cell.node(joiner).node.status().state, SeatState::Voter);
        assert!(cell.view().healthy);
    }
}

#[test]
fn two_restarted_nodes_come_back_together() {
    let mut cell = Cell::found(5, 0);
    let seats: Vec<u16> = cell.followers()[..2].iter().map(|&member| cell.kill(member)).collect();
    assert_eq!(cell.view().failures_tolerated, 0);
    seats.into_iter().for_each(|seat| _ = cell.join(seat, 1));
    cell.run(300);
    assert_eq!(cell.view().failures_tolerated, 2);
}

#[test]
fn a_clone_displaces_a_paused_voter_but_not_a_healthy_one() {
    let mut cell = Cell::found(5, 0);
    let original = cell.leader().unwrap();
    let seat = cell.node(original).seat;
    let clone = cell.join(seat, 1);
    cell.run(3000);
    assert_eq!(cell.node(clone).node.status().applied, 0);

    cell.node(original).paused = true;
    cell.run(1500);
    assert_eq!(cell.node(clone).node.status().state, SeatState::Voter);
    cell.node(original).paused = false;
    cell.run(100);
    assert!(!cell.nodes.contains_key(&original), "it is told that it has been replaced");
}

#[test]
fn a_joiner_stays_though_most_voters_have_not_yet_missed_its_predecessor() {
    let mut cell = Cell::found(5, 0);
    let [old, first_to_know] = [0, 1].map(|at| cell.followers()[at]);
    cell.node(old).paused = true;
    cell.run(2);
    cell.node(first_to_know).node.link_down(old);
    let seat = cell.node(old).seat;
    let joiner = cell.join(seat, 1);
    cell.node(joiner).disk_stalled = true;
    cell.run(400);
    assert!(cell.nodes.contains_key(&joiner), "it was dismissed");
    cell.node(joiner).disk_stalled = false;
    cell.run(2000);
    assert_eq!(cell.node(joiner).node.status().state, SeatState::Voter);
}

#[test]
fn a_spare_takes_over_unless_its_zone_would_hold_half() {
    // Seats 0 to 2 vote, one in each zone. The spare, seat 3, is in seat 0's.
    let mut cell = Cell::found(3, 1);
    let spare = cell.on_seat(3);
    cell.kill(cell.on_seat(1));
    cell.run(5000);
    assert_eq!(cell.node(spare).node.status().state, SeatState::Spare);

    cell.join(1, 1);
    cell.run(500);
    cell.kill(cell.on_seat(0));
    cell.run(5000);
    assert_eq!(cell.node(spare).node.status().state, SeatState::Voter);
    let returned = cell.join(0, 1);
    cell.run(500);
    assert_eq!(cell.node(returned).node.status().state, SeatState::Spare);
}

#[test]
fn a_cell_that_was_recovered_in_one_zone_takes_back_each_node_and_spreads_out_when_it_can() {
    let mut cell = Cell::found(3, 1);
    let (caller, record) = cell.written_volume("a");
    [1, 2].into_iter().for_each(|seat| cell.carry_logs(seat, 0));
    cell.recover(&[0, 3]).unwrap();
    let is_vacant = |seat: &u16| cell.view().seats[usize::from(*seat)].member.is_some();
    let vacant = [1, 2].into_iter().find(is_vacant).unwrap();
    let comes_back = |cell: &mut Cell, seat| {
        let joiner = cell.join(seat, 1);
        cell.run(1000);
        assert_eq!(cell.node(joiner).node.status().state, SeatState::Voter, "seat {seat}");
        assert!(cell.view().healthy);
    };
    comes_back(&mut cell, vacant);
    for seat in [0, 3, vacant] {
        cell.kill(cell.on_seat(seat));
        comes_back(&mut cell, seat);
    }
    comes_back(&mut cell, 3 - vacant);
    for in_the_first_zone in cell.members() {
        if cell.node(in_the_first_zone).seat.is_multiple_of(3) {
            cell.kill(in_the_first_zone);
        }
    }
    cell.run(500);
    assert_eq!(cell.record(caller, Command::Head).digest, record.digest);
}

#[test]
fn a_machine_with_no_seat_gets_no_state() {
    let mut cell = Cell::found(3, 0);
    let unseated = cell.join(9, 1);
    cell.run(1000);
    assert_eq!(cell.node(unseated).node.status().applied, 0);
}
