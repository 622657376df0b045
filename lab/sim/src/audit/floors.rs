//! Which programs and machines each cell has signed for having shut out.

use crate::mesh::NodeId;
use crate::world::World;
use std::collections::{BTreeMap, BTreeSet};
use tallyguard_protocol::frame::Caller;
use tallyguard_protocol::ids::{Hash, MachineTag};
use tallyguard_protocol::order::{Action, Order, Receipt};
use tallyguard_protocol::signed::Statement;

/// A release's number is both its security version and its signer's serial, so one floor will do.
#[derive(Default)]
pub struct Floors {
    /// By the order's hash.
    ordered: BTreeMap<Hash, u32>,
    /// By cell.
    signed_for: BTreeMap<usize, u32>,
    /// By the order's hash.
    revocations: BTreeMap<Hash, MachineTag>,
    /// Each beside the cell that has signed for it.
    revoked: BTreeSet<(usize, MachineTag)>,
}

impl Floors {
    pub fn have_retired(&self, cell: usize, caller: &Caller) -> bool {
        self.signed_for.get(&cell).is_some_and(|&floor| caller.sender.security_version < floor)
            || self.have_revoked(cell, caller.machine)
    }

    fn have_revoked(&self, cell: usize, machine: MachineTag) -> bool {
        self.revoked.contains(&(cell, machine))
    }
}

impl World {
    pub fn is_on_revoked_machine(&self, id: NodeId) -> bool {
        let node = &self.nodes[id];
        self.audit.floors.have_revoked(node.place.cell, MachineTag::new(node.peer.machine))
    }

    /// Whether the operator has given any cell the order, with or without a receipt.
    pub fn may_be_revoked(&self, machine: MachineTag) -> bool {
        self.audit.floors.revocations.values().any(|&named| named == machine)
    }

    pub fn audit_order(&mut self, order: &Order) {
        self.audit.orders.give(order);
        if let Action::SignerFloor(floor) | Action::ProgramFloor { version: floor, .. } =
            order.action
        {
            self.audit.floors.ordered.insert(order.hash(), floor);
        }
        if let Action::RevokeMachine(machine) = order.action {
            self.audit.floors.revocations.insert(order.hash(), machine);
        }
    }

    pub fn audit_receipt(&mut self, cell: usize, receipt: &Receipt) {
        self.audit_refusals(receipt);
        let Floors { ordered, signed_for, revocations, revoked } = &mut self.audit.floors;
        if let (Some(&machine), Ok(())) = (revocations.get(&receipt.subject), &receipt.outcome) {
            revoked.insert((cell, machine));
        }
        if let (Some(&floor), Ok(())) = (ordered.get(&receipt.subject), &receipt.outcome) {
            let highest = signed_for.entry(cell).or_default();
            *highest = floor.max(*highest);
        }
    }
}
