//! A revoked machine's programs and nodes get no more service.

use crate::harness::Cell;
use crate::moves::{abroad, deliver, move_to, two_cells};
use crate::programs::{ask, claim, named};
use crate::quorum::{next_write, write_to};
use tallyguard_protocol::admin::AdminReply;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::founding::DraftError;
use tallyguard_protocol::frame::{Answer, Caller};
use tallyguard_protocol::ids::{MachineTag, MemberId};
use tallyguard_protocol::order::{Action, MAX_REVOKED, OrderRefused};
use tallyguard_protocol::record::{Command, Record};
use tallyguard_protocol::revoked_page::RevocationsFrom;

fn revoke_seat(cell: &Cell, seat: u16) -> Action {
    Action::RevokeMachine(MachineTag::new(cell.keys.seat(seat).machine))
}

fn elsewhere(caller: Caller) -> Caller {
    Caller { machine: MachineTag([7; 8]), ..caller }
}

fn applied(cell: &mut Cell, member: MemberId) -> u64 {
    cell.node(member).node.status().applied
}

#[test]
fn any_store_is_told_of_it_even_the_machines_own() {
    let mut cell = Cell::found(3, 0);
    let store = Caller { volume: RevocationsFrom::FIRST.to_volume(), ..cell.caller("a") };
    cell.order(Action::RevokeMachine(store.machine)).unwrap();
    let (leader, mut page) =
        (cell.leader().unwrap(), RevocationsFrom::FIRST.answer([store.machine]));
    page.highest_generation = Some(0);
    for store in [store, elsewhere(store)] {
        assert_eq!(cell.ask(leader, store, Command::HeadForStore), Some(Answer::Revocations(page)));
    }
    assert_eq!(cell.ask(leader, store, Command::Head), Some(Answer::MachineRevoked));
}

#[test]
fn its_programs_keep_what_was_acked_and_get_nothing_after_the_receipt_or_after_a_recovery() {
    let mut cell = Cell::found(5, 0);
    let (owner, record) = cell.written_volume("a");
    let followers = cell.followers();
    let written = write_to(&mut cell, &followers[..3], owner, record);
    let lagging = followers[0];
    cell.node(lagging).deaf_to = cell.leader();
    cell.order(Action::RevokeMachine(owner.machine)).unwrap();

    for command in [next_write(written).0, Command::Head] {
        assert_eq!(cell.ask(lagging, owner, command), None);
    }
    cell.node(lagging).deaf_to = None;
    cell.run(200);
    for is_recovered in [false, true] {
        if is_recovered {
            cell.recover(&[0, 1, 2, 3, 4]).unwrap();
        }
        let (clone, newcomer) = (cell.caller("a"), cell.caller("b"));
        for (caller, command) in [
            (owner, next_write(written).0),
            (owner, Command::Head),
            (owner, Command::Destroy),
            (clone, Command::Fence { epoch: written.epoch }),
            (clone, claim(written)),
            (newcomer, claim(Record::UNBORN)),
        ] {
            assert_eq!(ask(&mut cell, caller, command), Answer::MachineRevoked, "{command:?}");
        }
        let owner = written.owner.filter(|_| !is_recovered);
        assert_eq!(cell.record(elsewhere(clone), Command::Head), Record { owner, ..written });
        assert_eq!(cell.view().volumes, 1);
    }
    let successor = elsewhere(cell.caller("a"));
    assert_eq!(cell.record(successor, claim(written)).owner, Some(successor.sender.owner));
}

#[test]
fn its_volume_moves_only_to_a_cell_that_has_revoked_it_too() {
    let (mut a, mut b) = two_cells();
    let (owner, record) = a.written_volume("v");
    a.order(Action::RevokeMachine(owner.machine)).unwrap();
    a.order(move_to(b.charter(), named(&a, &["v"]))).unwrap();
    assert_eq!(deliver(&mut a, &mut b), Err(OrderRefused::FloorsLower.to_string()));
    b.order(Action::RevokeMachine(owner.machine)).unwrap();
    deliver(&mut a, &mut b).unwrap();
    assert_eq!(ask(&mut b, abroad(owner), next_write(record).0), Answer::MachineRevoked);
}

#[test]
fn its_voter_hears_nothing_more_even_with_no_spare_and_no_node_there_is_admitted() {
    for (spares, it_leads) in [(0, false), (0, true), (1, false), (1, true)] {
        let mut cell = Cell::found(3, spares);
        cell.run(500);
        let (owner, record) = cell.written_volume("a");
        let leader = cell.leader().unwrap();
        // Seats 0 and 3 share a zone, so the spare can stand in for seat 0 alone.
        let seat =
            if spares == 0 { (cell.node(leader).seat + u16::from(!it_leads)) % 3 } else { 0 };
        while (cell.leader() == Some(cell.on_seat(seat))) != it_leads {
            let leader = cell.leader().unwrap();
            cell.node(leader).paused = true;
            cell.run(300);
            cell.node(leader).paused = false;
            cell.run(600);
        }
        let revoked = cell.on_seat(seat);
        let order = cell.give(revoke_seat(&cell, seat));
        cell.run(100);
        assert_eq!(cell.send_order(order), Ok(()));

        let (joiner, before) = (cell.join(seat, 1), applied(&mut cell, revoked));
        cell.sent.clear();
        cell.run(1000);
        let (advance, written) = next_write(record);
        assert_eq!(cell.ask(revoked, owner, advance), None);
        assert_eq!(cell.record(owner, advance), written);
        let is_on_it = |member| member == revoked || member == joiner;
        let crossed = cell.sent.iter().find(|&&(from, to)| !is_on_it(from) && is_on_it(to));
        assert_eq!(crossed, None);
        assert_eq!((applied(&mut cell, revoked), applied(&mut cell, joiner)), (before, 0));
        assert_eq!(cell.view().failures_tolerated, spares);
    }
}

#[test]
fn the_order_is_refused_if_it_would_close_the_cell() {
    let mut cell = Cell::found(3, 0);
    let [first, second] = [0, 1].map(|at| cell.followers()[at]);
    let (first_seat, second_seat) = (cell.node(first).seat, cell.node(second).seat);
    cell.node(first).paused = true;
    cell.run(400);
    let refused = Err(OrderRefused::NeedsVoter(second_seat));
    let waiting = cell.give(revoke_seat(&cell, second_seat));
    cell.run(1100);
    let unsigned = AdminReply::Refused(OrderRefused::NeedsVoter(second_seat).to_string());
    assert_eq!((cell.replies.pop(), cell.view().next_order), (Some(unsigned), waiting.sequence));
    assert_eq!(cell.order(revoke_seat(&cell, first_seat)), Ok(()));
    assert_eq!(cell.order(revoke_seat(&cell, first_seat)), Ok(()));
    assert_eq!(cell.order(revoke_seat(&cell, second_seat)), refused);
    assert_eq!(cell.view().revoked_machines.len(), 1);

    cell.order(revoke_seat(&cell, 9)).unwrap();
    assert_eq!(cell.order(Action::AddSeat(cell.keys.seat(9))), Err(OrderRefused::MachineRevoked));
}

#[test]
fn it_takes_no_part_in_a_recovery_or_in_the_successor() {
    let mut cell = Cell::found(3, 0);
    let (owner, record) = cell.written_volume("a");
    let follower = cell.followers()[0];
    let seat = cell.node(follower).seat;
    cell.order(revoke_seat(&cell, seat)).unwrap();
    assert_eq!(cell.recover(&[0, 1, 2]), Err(DraftError::Revoked(seat)));
    cell.recover(&[(seat + 1) % 3, (seat + 2) % 3]).unwrap();
    let joiner = cell.join(seat, 1);
    cell.run(1000);
    assert_eq!(applied(&mut cell, joiner), 0);
    assert_eq!(cell.record(owner, Command::Head), Record { owner: None, ..record });
}

#[test]
fn an_identity_that_may_yet_be_abandoned_takes_the_order_but_signs_for_it_only_once_activated() {
    let mut cell = Cell::found(3, 0);
    let program = cell.caller("a");
    cell.recover_inactive(&[0, 1, 2]).unwrap();
    let order = cell.give(Action::RevokeMachine(program.machine));
    cell.run(50);
    assert!(matches!(cell.replies[..], [AdminReply::Refused(_)]), "{:?}", cell.replies);

    cell.activate().unwrap();
    assert_eq!(ask(&mut cell, program, Command::Head), Answer::MachineRevoked);
    assert_eq!(cell.send_order(order), Ok(()));
}

#[test]
fn a_full_list_of_revoked_machines_takes_no_more_and_still_fits_a_move() {
    let (mut a, mut b) = two_cells();
    let revoke = |number: usize| Action::RevokeMachine(MachineTag((number as u64).to_le_bytes()));
    for cell in [&mut a, &mut b] {
        for number in 0..MAX_REVOKED {
            cell.give(revoke(number));
            cell.run(3);
        }
        cell.run(20);
        assert_eq!(cell.order(revoke(MAX_REVOKED)), Err(OrderRefused::TooManyRevoked));
    }
    let names: Vec<_> = (0..512).map(|number| format!("{number:0200}")).collect();
    a.order(move_to(b.charter(), named(&a, &Vec::from_iter(names.iter().map(String::as_str)))))
        .unwrap();
    deliver(&mut a, &mut b).unwrap();
}

/// Returns the leader, whose log alone has the order.
fn give_to_a_leader_that_is_cut_off(cell: &mut Cell, action: Action) -> MemberId {
    let leader = cell.leader().unwrap();
    cell.node(leader).mute = true;
    cell.give(action);
    cell.run(5);
    leader
}

#[test]
fn a_floor_that_only_a_deposed_leader_logged_is_not_carried_out_by_a_recovery() {
    let actions: [fn(&Cell) -> Action; 3] = [
        |_| Action::RevokeMachine(MachineTag([7; 8])),
        |_| Action::ProgramFloor { program: "kv".into(), version: 2 },
        |cell| revoke_seat(cell, cell.nodes[&cell.followers()[0]].seat),
    ];
    for action in actions {
        let mut cell = Cell::found(3, 0);
        let action = action(&cell);
        let deposed = give_to_a_leader_that_is_cut_off(&mut cell, action);
        cell.kill(deposed);
        cell.run(1000);
        cell.order(Action::CancelPermit).unwrap();
        cell.recover(&[0, 1, 2]).unwrap();
        assert_eq!(cell.charter().floors(), FloorLevels::default());
        assert_eq!(FloorLevels::from(&cell.view()), FloorLevels::default());
    }
}

#[test]
fn a_revocation_that_may_yet_have_committed_is_in_the_charter() {
    let (mut cell, machine) = (Cell::found(3, 0), MachineTag([7; 8]));
    give_to_a_leader_that_is_cut_off(&mut cell, Action::RevokeMachine(machine));
    cell.recover(&[0, 1, 2]).unwrap();
    assert!(cell.charter().floors().revoked.contains(&machine));
}
