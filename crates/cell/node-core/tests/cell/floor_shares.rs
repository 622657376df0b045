//! No key can use up the room for revocations or program floors, or make them outgrow a message.

use crate::harness::Cell;
use crate::order_turns::provisioning_key;
use tallyguard_node_core::LEVEL;
use tallyguard_protocol::admin::AdminRequest;
use tallyguard_protocol::envelope::MAX_ADMIN;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::ids::{Hash, MachineTag};
use tallyguard_protocol::order::{Action, MAX_REVOKED, Order, OrderRefused};
use tallyguard_protocol::wire;

fn revoke(number: u64) -> Action {
    Action::RevokeMachine(MachineTag(number.to_le_bytes()))
}

fn floor(number: u64) -> Action {
    Action::ProgramFloor { program: format!("{number:0200}"), version: u32::MAX }
}

/// Gives orders, many at a time, until they are refused.
fn fill(cell: &mut Cell, action: fn(u64) -> Action) -> OrderRefused {
    for _ in 0..2 * MAX_REVOKED / 100 {
        let (id, leader) = (cell.charter().id(), cell.leader().unwrap());
        for sequence in (cell.view().next_order..).take(100) {
            let order =
                cell.keys.signer.sign(Order { cell: id, sequence, action: action(sequence) });
            cell.node(leader).node.admin(AdminRequest::Order(Box::new(order)), 0);
        }
        cell.run(50);
        if let Err(refusal) = cell.order(action(cell.view().next_order)) {
            return refusal;
        }
    }
    panic!("nothing was refused");
}

#[test]
fn a_limited_keys_program_floors_leave_room_for_every_other_key() {
    let mut cell = Cell::found(3, 0);
    let (main, other) = (cell.keys.signer.clone(), provisioning_key(&cell, 4));
    cell.keys.signer = provisioning_key(&cell, 3);
    let named = |program: &str, version| Action::ProgramFloor { program: program.into(), version };
    cell.order(named("kv", 1)).unwrap();
    assert_eq!(cell.order(named(&"x".repeat(90_000), 1)), Err(OrderRefused::TooManyFloors));
    assert_eq!(fill(&mut cell, floor), OrderRefused::TooManyFloors);
    cell.order(named("kv", 2)).unwrap();
    let limited = std::mem::replace(&mut cell.keys.signer, main.clone());
    cell.recover(&[0, 1, 2]).unwrap();
    cell.keys.signer = limited;
    assert_eq!(cell.order(floor(0)), Err(OrderRefused::TooManyFloors));
    for (key, number) in [(other, 0), (main, u64::MAX)] {
        cell.keys.signer = key;
        cell.order(floor(number)).unwrap();
    }
}

#[test]
fn a_new_key_can_revoke_machines_though_a_leaked_one_filled_the_list_at_any_level() {
    for level in [3, LEVEL] {
        let mut cell = Cell::found_at(level, 3, 0);
        assert_eq!(fill(&mut cell, revoke), OrderRefused::TooManyRevoked);
        assert_eq!(cell.view().revoked_machines.len(), MAX_REVOKED);
        cell.recover(&[0, 1, 2]).unwrap();
        assert_eq!(cell.order(revoke(0)), Err(OrderRefused::TooManyRevoked));
        cell.keys.signer = cell.keys.signer(2);
        if level < LEVEL {
            assert_eq!(cell.order(revoke(0)), Err(OrderRefused::TooManyRevoked));
            (0..3).for_each(|seat| _ = cell.restart_at(seat, 4));
        }
        cell.order(revoke(0)).unwrap();
    }
}

/// A leaked key took its half of the room in each of two cells, with other machines.
#[test]
fn a_new_key_can_revoke_machines_in_a_cell_that_inherited_from_two_filled_ones() {
    let mut cell = Cell::found(3, 0);
    let invented = (1..=2 * MAX_REVOKED as u64).map(|number| MachineTag(number.to_le_bytes()));
    cell.keys.signer = cell.keys.signer(2);
    let programs = (1..160).map(|number| (format!("{number:0200}"), 1)).collect();
    cell.found_anew(FloorLevels {
        revoked: invented.collect(),
        programs,
        ..FloorLevels::default()
    });
    assert_eq!([revoke(0), floor(0)].map(|action| cell.order(action)), [Ok(()), Ok(())]);
    cell.keys.signer = provisioning_key(&cell, 2);
    assert_eq!(cell.order(revoke(u64::MAX)), Err(OrderRefused::TooManyRevoked));
}

/// Until it has, no volume can move here from that cell.
#[test]
#[should_panic = "no room for the other's"]
fn known_issue_a_filled_cell_can_take_on_the_revocations_of_another() {
    let mut cell = Cell::found(3, 0);
    for serial in [1, 2] {
        cell.keys.signer = cell.keys.signer(serial);
        fill(&mut cell, revoke);
    }
    assert!(cell.view().revoked_machines.len() >= 2 * MAX_REVOKED, "no room for the other's");
}

/// The other half of a message is for the offers that travel with a charter.
#[test]
fn all_that_any_number_of_keys_can_add_fits_half_a_message() {
    let mut cell = Cell::found(7, 0);
    for serial in 1..20 {
        cell.keys.signer = cell.keys.signer(serial);
        fill(&mut cell, floor);
        fill(&mut cell, revoke);
    }
    // The first six keys leave room for 128, and the next nine each have that many in reserve.
    assert_eq!(cell.view().revoked_machines.len(), 2 * MAX_REVOKED + 8 * 128);
    let review = cell.admin(cell.leader().unwrap(), AdminRequest::Review { nonce: Hash([0; 32]) });
    cell.recover(&[0, 1, 2, 3, 4, 5, 6]).unwrap();
    for size in [wire::ADMIN.encode(&review).len(), wire::ADMIN.encode(cell.charter()).len()] {
        assert!(size < MAX_ADMIN / 2, "{size}");
    }
}
