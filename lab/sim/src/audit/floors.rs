//! Which programs each cell has signed for having retired.

use crate::world::World;
use std::collections::BTreeMap;
use tallyguard_protocol::frame::Caller;
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::order::{Action, Order, Receipt};
use tallyguard_protocol::signed::Statement;

/// A release's number is both its security version and its signer's serial, so one floor will do.
#[derive(Default)]
pub struct Floors {
    /// By the order's hash.
    ordered: BTreeMap<Hash, u32>,
    /// By cell.
    signed_for: BTreeMap<usize, u32>,
}

impl Floors {
    pub fn have_retired(&self, cell: usize, caller: &Caller) -> bool {
        self.signed_for.get(&cell).is_some_and(|&floor| caller.sender.security_version < floor)
    }
}

impl World {
    pub fn audit_order(&mut self, order: &Order) {
        if let Action::SignerFloor(floor) | Action::ProgramFloor { version: floor, .. } =
            order.action
        {
            self.audit.floors.ordered.insert(order.hash(), floor);
        }
    }

    pub fn audit_receipt(&mut self, cell: usize, receipt: &Receipt) {
        let Floors { ordered, signed_for } = &mut self.audit.floors;
        if let (Some(&floor), Ok(())) = (ordered.get(&receipt.subject), &receipt.outcome) {
            let highest = signed_for.entry(cell).or_default();
            *highest = floor.max(*highest);
        }
    }
}
