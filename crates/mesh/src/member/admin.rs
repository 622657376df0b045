//! A member's handling of orders, imports, inspections and reviews. Each goes through the log.

use super::Member;
use crate::courier::signed_for;
use crate::petitions::Owed;
use crate::presence::Presence;
use crate::quorum::Waiter;
use crate::state::{Body, Vetted};
use std::sync::Arc;
use tallyguard_protocol::activation::{Activation, SignedActivation};
use tallyguard_protocol::admin::AdminReply;
use tallyguard_protocol::ids::{Hash, VolumeId};
use tallyguard_protocol::order::{Action, Receipt, SignedOrder};
use tallyguard_protocol::planted::Bug;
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
        if !self.petitions.has_room(&self.consensus) || self.halted {
            return Some(AdminReply::NotLeader);
        }
        let needs_activation = match &petition {
            Petition::Activate(_) | Petition::Review { .. } => false,
            // A new cell gets the fleet's floors before it serves anyone, but signs for none.
            Petition::Order(order) => !order.unverified().action.raises_a_floor(),
            _ => true,
        };
        if needs_activation
            && !self.state().is_active()
            && !Bug::ImportBeforeActivation.is_planted()
        {
            // A new leader may hold an activation that it has yet to apply.
            return Some(match self.consensus.has_applied_own_term() {
                true => AdminReply::Refused(Condition::AwaitingActivation.to_string()),
                false => AdminReply::NotLeader,
            });
        }
        let receipt = |(body, subject)| (body, Owed::Receipt { subject });
        let vetted = match petition {
            Petition::Inspect { .. } if !self.serves => return Some(AdminReply::NotLeader),
            Petition::Inspect { volume, nonce } => {
                self.coordinate(Waiter::Inspector { volume, nonce, ticket });
                return None;
            }
            Petition::Review { nonce } => Ok((Body::Empty, Owed::Review { nonce })),
            Petition::Activate(order) => self.vet_activation(order).map(receipt),
            Petition::Order(order) => self
                .vet_order(&order, presence)
                .map(|(body, subject)| (body, Owed::OrderReceipt { subject })),
            Petition::Import(consignment) => match self.vet_import(&consignment) {
                Ok(vetted) => Ok(receipt(vetted)),
                Err(refusal) => return Some(AdminReply::Refused(refusal)),
            },
        };
        match vetted {
            Ok((body, _)) if body.level() > self.state().level => {
                let why = "the cell cannot do that yet; upgrade every node, spares too";
                return Some(AdminReply::Refused(why.into()));
            }
            Ok((body, owed)) => self.petitions.propose(&mut self.consensus, &body, ticket, owed),
            Err(untrusted) => return Some(AdminReply::Refused(untrusted.to_string())),
        }
        None
    }

    fn vet_activation(&self, signed: Box<SignedActivation>) -> Result<(Body, Hash), Untrusted> {
        let activation = Activation::of(&self.cell.charter);
        if *signed.verify(self.cell.authority())? != activation {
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
        if let Some((_, to)) = order.action.as_move() {
            self.cell.authority().verify(&to.card)?;
        }
        let roster = &self.state().roster;
        let healthy = match order.action {
            Action::RevokeMachine(machine) => roster.has_majority(|voter| {
                roster.machine_of(voter) != machine && presence.is_healthy(voter)
            }),
            _ => presence.cell_is_healthy(roster),
        };
        let given_to = self.cell.charter.card.clone();
        let vetted = Vetted { signed: signed.clone(), given_to, healthy };
        Ok((Body::Order(Arc::new(vetted)), order.hash()))
    }

    /// The sender repeats what is refused, so a refusal from a state that lags does no harm.
    fn vet_import(&self, signed: &FromCell<Consignment>) -> Result<(Body, Hash), String> {
        let import = signed.verify_import(self.cell.authority(), self.cell.card());
        let import = import.map_err(|bad| bad.to_string())?;
        match self.ledger.certain_refusal(&import) {
            Some(refusal) => Err(refusal.to_string()),
            None => Ok((Body::Import(Box::new(import)), signed.statement.unverified().hash())),
        }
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
