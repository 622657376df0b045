//! An order that a cell has signed a refusal for is never carried out afterwards.

use crate::world::World;
use std::collections::BTreeSet;
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::order::{Order, OrderRefused, Receipt};
use tallyguard_protocol::signed::Statement;

#[derive(Default)]
pub struct Orders {
    given: BTreeSet<Hash>,
    refused: BTreeSet<Hash>,
}

impl Orders {
    pub fn give(&mut self, order: &Order) {
        self.given.insert(order.hash());
    }
}

impl World {
    pub fn audit_refusals(&mut self, Receipt { subject, outcome }: &Receipt) {
        let Orders { given, refused } = &mut self.audit.orders;
        match outcome {
            // A replay gets this too, and its answer may overtake the order's own receipt.
            Err(OrderRefused::Sequence { .. }) => {}
            Err(_) if given.contains(subject) => _ = refused.insert(*subject),
            Ok(()) if refused.contains(subject) => {
                self.violate(format!("order {subject:.16} was refused, and then carried out"));
            }
            _ => {}
        }
    }
}
