//! Which programs and machines each cell must shut out: by its receipt, or by a confirmed charter.

use crate::mesh::{NodeId, Place};
use crate::world::World;
use std::collections::{BTreeMap, BTreeSet};
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::frame::Caller;
use tallyguard_protocol::ids::{Hash, MachineTag};
use tallyguard_protocol::order::{Order, Receipt};
use tallyguard_protocol::signed::Statement;

#[derive(Default)]
pub struct Floors {
    /// By the order's hash.
    ordered: BTreeMap<Hash, FloorLevels>,
    /// The machines that the operator has set out to revoke, in any cell.
    named: BTreeSet<MachineTag>,
    /// By cell.
    recorded: BTreeMap<usize, FloorLevels>,
}

impl Floors {
    /// A release's number is both its security version and its signer's serial.
    pub fn have_retired(&self, cell: usize, caller: &Caller) -> bool {
        let floor = |it: &FloorLevels| it.programs.values().copied().fold(it.signer, u32::max);
        self.recorded.get(&cell).is_some_and(|it| caller.sender.security_version < floor(it))
            || self.have_revoked(cell, caller.machine)
    }

    pub fn revoked_by(&self, cell: usize) -> impl Iterator<Item = MachineTag> {
        self.recorded.get(&cell).into_iter().flat_map(|floors| floors.revoked.iter().copied())
    }

    fn have_revoked(&self, cell: usize, machine: MachineTag) -> bool {
        self.revoked_by(cell).any(|revoked| revoked == machine)
    }
}

impl World {
    pub fn is_on_revoked_machine(&self, id: NodeId) -> bool {
        let node = &self.nodes[id];
        self.audit.floors.have_revoked(node.place.cell, MachineTag::new(node.peer.machine))
    }

    /// Whether the cell's recorded floors exclude a node or a keeper of `release` there.
    pub fn is_shut_out(&self, place: Place, release: u32) -> bool {
        self.audit.floors.recorded.get(&place.cell).is_some_and(|floors| {
            release < floors.node.max(floors.signer) || floors.revoked.contains(&place.tag())
        })
    }

    pub fn may_be_revoked(&self, machine: MachineTag) -> bool {
        self.audit.floors.named.contains(&machine)
    }

    pub fn audit_order(&mut self, order: &Order) {
        self.audit.orders.give(order);
        if let Some(floors) = FloorLevels::of(&order.action) {
            self.audit_pending(&floors);
            self.audit.floors.ordered.insert(order.hash(), floors);
        }
    }

    /// These may take effect from now on, or never.
    pub fn audit_pending(&mut self, floors: &FloorLevels) {
        self.audit.floors.named.extend(&floors.revoked);
    }

    /// The operator has been told that these hold, so they must from now on.
    pub fn audit_recorded(&mut self, cell: usize, floors: &FloorLevels) {
        self.audit.floors.recorded.entry(cell).or_default().raise_to(floors);
    }

    pub fn audit_receipt(&mut self, cell: usize, receipt: &Receipt) {
        self.audit_refusals(receipt);
        let ordered = self.audit.floors.ordered.get(&receipt.subject).cloned();
        if let Some(floors) = ordered.filter(|_| receipt.outcome.is_ok()) {
            self.audit_recorded(cell, &floors);
            self.rob_keepers(cell);
        }
    }
}
