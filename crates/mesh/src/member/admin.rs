//! A member's handling of orders, imports, inspections and reviews. Each goes through the log.

use super::Member;
use crate::courier::signed_for;
use crate::presence::Presence;
use crate::proposals::Waiting;
use crate::state::{Body, Vetted};
use tallyguard_protocol::activation::{Activation, SignedActivation};
use tallyguard_protocol::admin::AdminReply;
use tallyguard_protocol::ids::{Hash, VolumeId};
use tallyguard_protocol::order::{Action, Receipt, SignedOrder};
use tallyguard_protocol::signed::{Statement, Untrusted};
use tallyguard_protocol::status::Condition;
use tallyguard_protocol::transfer::{Consignment, FromCell};

/// A request for the leader's log.
pub(crate) enum Petition {
    Inspect { volume: VolumeId, nonce: Hash },
    Review { nonce: Hash },
    Activate(Box<SignedActivation>),
    Order(Box<SignedOrder>),
    Import(Box<FromCell<Consignment>>),
}

impl<T> Member<T> {
    /// Returns the reply if it is known at once. Otherwise it follows the entry.
    pub fn petition(
        &mut self,
        petition: Petition,
        ticket: u64,
        presence: &Presence,
    ) -> Option<AdminReply> {
        if !self.proposals.has_room(&self.consensus) || self.halted {
            return Some(AdminReply::NotLeader);
        }
        let needs_activation = !matches!(petition, Petition::Activate(_) | Petition::Review { .. });
        if needs_activation && !self.state().is_active() {
            // A new leader may hold an activation that it has yet to apply.
            return Some(match self.consensus.has_applied_own_term() {
                true => AdminReply::Refused(Condition::AwaitingActivation.to_string()),
                false => AdminReply::NotLeader,
            });
        }
        let receipt = |(body, subject)| (body, Waiting::Receipt { ticket, subject });
        let vetted = match petition {
            Petition::Inspect { volume, nonce } => {
                Ok((Body::Batch(Vec::new()), Waiting::Inspection { ticket, volume, nonce }))
            }
            Petition::Review { nonce } => {
                Ok((Body::Batch(Vec::new()), Waiting::Review { ticket, nonce }))
            }
            Petition::Activate(order) => self.vet_activation(order).map(receipt),
            Petition::Order(order) => self.vet_order(&order, presence).map(receipt),
            Petition::Import(consignment) => self.vet_import(&consignment).map(receipt),
        };
        match vetted {
            Ok((body, waiting)) => self.proposals.propose(&mut self.consensus, &body, waiting),
            Err(untrusted) => return Some(AdminReply::Refused(untrusted.to_string())),
        }
        None
    }

    fn vet_activation(&self, signed: Box<SignedActivation>) -> Result<(Body, Hash), Untrusted> {
        let activation = *signed.verify(self.cell.authority())?;
        if activation != Activation::of(&self.cell.charter) {
            return Err(Untrusted::OtherCell("activation"));
        }
        Ok((Body::Activate(signed), activation.hash()))
    }

    fn vet_order(
        &self,
        signed: &SignedOrder,
        presence: &Presence,
    ) -> Result<(Body, Hash), Untrusted> {
        let order = signed.verify(self.cell.authority())?;
        if order.cell != self.cell.card().id() {
            return Err(Untrusted::OtherCell("order"));
        }
        if let Action::Move { to, .. } = &order.action {
            self.cell.authority().verify(&to.card)?;
        }
        let healthy = presence.cell_is_healthy(&self.state().roster);
        let vetted =
            Vetted { order: order.clone(), signer_serial: signed.signer_serial(), healthy };
        Ok((Body::Order(Box::new(vetted)), order.hash()))
    }

    fn vet_import(&self, signed: &FromCell<Consignment>) -> Result<(Body, Hash), Untrusted> {
        let (_, consignment) = signed.verify(self.cell.authority())?;
        if !consignment.is_for(self.cell.card()) {
            return Err(Untrusted::OtherCell("consignment"));
        }
        Ok((Body::Import(consignment.records.clone()), consignment.hash()))
    }

    pub fn delivered(&mut self, receipt: &FromCell<Receipt>) {
        if self.consensus.can_propose()
            && !self.halted
            && let Some(sequence) = signed_for(receipt, self.ledger.state(), &self.cell)
        {
            self.consensus.propose(&Body::Delivered(sequence));
        }
    }
}
