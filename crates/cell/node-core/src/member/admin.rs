//! A member's handling of orders, imports, inspections and reviews. Each goes through the log.

use super::Member;
use crate::admin_proposals::PendingReply;
use crate::failure_detector::FailureDetector;
use crate::quorum::Waiter;
use crate::state::{AnyEntry, Body, Vetted};
use std::sync::Arc;
use tallyguard_protocol::activation::{Activation, RootConfirmation, SignedActivation};
use tallyguard_protocol::admin::AdminReply;
use tallyguard_protocol::census::ReleaseCount;
use tallyguard_protocol::ids::{Hash, VolumeId};
use tallyguard_protocol::order::{Action, Receipt, SignedOrder};
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::signed::{Signed, Statement, Untrusted};
use tallyguard_protocol::status::Condition;
use tallyguard_protocol::transfer::{FromCell, MigrationBatch};

/// A request for the leader's log.
pub(crate) enum AdminProposal {
    Inspect { volume: VolumeId, nonce: Hash },
    Review { nonce: Hash },
    Activate(Box<SignedActivation>, Option<Signed<RootConfirmation>>),
    Order(Box<SignedOrder>),
    Enter(AnyEntry),
    Import(Box<FromCell<MigrationBatch>>),
}

impl<T> Member<T> {
    /// Returns the reply if it is known at once. Otherwise it follows the entry.
    pub fn admin_proposal(
        &mut self,
        admin_proposal: AdminProposal,
        ticket: u64,
        failure_detector: &mut FailureDetector,
    ) -> Option<AdminReply> {
        if !self.admin_proposals.has_room(&self.consensus) || self.halted {
            return Some(AdminReply::NotLeader);
        }
        let needs_activation = match &admin_proposal {
            // A newer key may activate a successor again, but the first time needs the roots.
            AdminProposal::Activate(_, confirmation) => {
                confirmation.is_none() && self.cell.charter.body.recovery.is_some()
            }
            AdminProposal::Review { .. } => false,
            // It takes floors that are later than its charter before it serves, but signs for none.
            AdminProposal::Order(order) => !order.unverified().action.raises_a_floor(),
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
        let receipt = |(body, subject)| (body, PendingReply::Receipt { subject });
        let vetted = match admin_proposal {
            AdminProposal::Inspect { .. } if !self.serves => return Some(AdminReply::NotLeader),
            AdminProposal::Inspect { volume, nonce } => {
                self.coordinate(Waiter::Inspector { volume, nonce, ticket });
                return None;
            }
            AdminProposal::Review { nonce } => Ok((Body::Empty, PendingReply::Review { nonce })),
            AdminProposal::Activate(order, confirmation) => {
                self.vet_activation(order, confirmation).map(receipt)
            }
            AdminProposal::Order(order) => {
                let sequence = order.unverified().sequence;
                self.vet_order(&order, failure_detector)
                    .map(|(body, subject)| (body, PendingReply::OrderReceipt { subject, sequence }))
            }
            AdminProposal::Enter(entry) => self.vet_entry(entry),
            AdminProposal::Import(batch) => match self.vet_import(&batch) {
                Ok(vetted) => Ok(vetted),
                Err(refusal) => return Some(AdminReply::Refused(refusal)),
            },
        };
        match vetted {
            Ok((body, _)) if body.level() > self.state().level => {
                let why = "the cell cannot do that yet; upgrade every node, spares too";
                return Some(AdminReply::Refused(why.into()));
            }
            Ok((Body::Activate(_), _)) if self.unwritten_founders.are_awaited() => {
                return Some(AdminReply::NotLeader);
            }
            Ok((Body::Order(vetted), PendingReply::OrderReceipt { subject, .. }))
                if self.state().is_active()
                    && self.order_turns.is_replay(&vetted.signed, self.state()) =>
            {
                let owed = PendingReply::UsedNumber { subject };
                self.admin_proposals.propose(&mut self.consensus, &Body::Empty, ticket, owed)
            }
            Ok((Body::Import(_), PendingReply::Receipt { subject }))
                if self.admin_proposals.join(subject, self.consensus.term(), ticket) => {}
            Ok((Body::Order(vetted), _))
                if self.order_turns.must_wait(
                    &vetted.signed,
                    self.state_machine.state(),
                    failure_detector.now(),
                ) =>
            {
                return Some(AdminReply::NotLeader);
            }
            Ok((Body::Order(vetted), _))
                if vetted.signed.unverified().sequence >= self.state().next_order()
                    && let Some(serial) = self.state().owed_before(vetted.signed.delegation()) =>
            {
                return Some(AdminReply::Refused(format!(
                    "this key took the number of a second try by the unlimited key of serial {serial}, and \
                     must wait until that key gives an order, such as `order withdraw`"
                )));
            }
            Ok((Body::Order(vetted), _)) if self.needs_a_roll_call(&vetted) => {
                self.hold_for_a_roll_call(vetted, ticket, failure_detector)
            }
            Ok((body, pending_reply)) => {
                self.admin_proposals.propose(&mut self.consensus, &body, ticket, pending_reply)
            }
            Err(untrusted) => return Some(AdminReply::Refused(untrusted.to_string())),
        }
        None
    }

    fn vet_activation(
        &self,
        signed: Box<SignedActivation>,
        confirmation: Option<Signed<RootConfirmation>>,
    ) -> Result<(Body, Hash), Untrusted> {
        confirmation.iter().try_for_each(|it| self.cell.charter.verify_confirmation(it))?;
        let activation = Activation::of(&self.cell.charter);
        if *signed.verify(self.cell.authority())? != activation {
            return Err(Untrusted::OtherCell("activation"));
        }
        // It is public, so anyone can replay it.
        let is_news =
            self.state().activation().is_none_or(|it| it.signer_serial() < signed.signer_serial());
        Ok((if is_news { Body::Activate(signed) } else { Body::Empty }, activation.hash()))
    }

    fn vet_order(
        &self,
        signed: &SignedOrder,
        failure_detector: &FailureDetector,
    ) -> Result<(Body, Hash), Untrusted> {
        let order = signed.verify(self.cell.authority())?;
        if order.cell != self.cell.certificate().id() {
            return Err(Untrusted::OtherCell("order"));
        }
        if let Some((_, to)) = order.action.as_move() {
            self.cell.authority().verify(&to.certificate)?;
        }
        let membership = &self.state().membership;
        let healthy = match order.action {
            Action::RevokeMachine(machine) => membership.has_majority(|voter| {
                membership.machine_of(voter) != machine && failure_detector.is_healthy(voter)
            }),
            Action::Permit(seat) => {
                failure_detector.cell_can_spare(self.state().voter_on(seat), membership)
            }
            _ => failure_detector.cell_is_healthy(membership),
        };
        let given_to = self.cell.charter.certificate.clone();
        let vetted = Vetted { signed: signed.clone(), given_to, healthy };
        Ok((Body::Order(Arc::new(vetted)), order.hash()))
    }

    /// Anyone can replay an entry, so the log gets it only if it would change something.
    fn vet_entry(&self, signed: AnyEntry) -> Result<(Body, PendingReply), Untrusted> {
        let subject = signed.verify(self.cell.authority())?;
        if signed.terms().cell != self.cell.certificate().id() {
            return Err(Untrusted::OtherCell("entry of volumes"));
        }
        let is_news = !self.admin_proposals.has_entry(subject)
            && self.state().plan_entry(signed.terms()).is_ok_and(|new| !new.is_empty());
        let body = if is_news { signed.clone().into_body() } else { Body::Empty };
        Ok((body, PendingReply::EntryReceipt { subject, signed }))
    }

    /// The sender repeats what is refused, so a refusal from a state that lags does no harm.
    fn vet_import(
        &mut self,
        signed: &FromCell<MigrationBatch>,
    ) -> Result<(Body, PendingReply), String> {
        let checked = self.last_batch.check(signed, &self.cell);
        let (batch, subject) = checked.map_err(|bad| bad.to_string())?;
        if let Some(objection) = self.state_machine.objection_to(&batch) {
            return Err(objection);
        }
        let reply = match batch.left_out {
            Some(why) => PendingReply::Refusal(why.to_string()),
            None => PendingReply::Receipt { subject },
        };
        Ok((Body::Import(Box::new(batch.import)), reply))
    }

    /// The answer to a batch that needs no entry, since it is refused or has been imported already.
    ///
    /// What a member has applied is committed, so any may sign for it. A repeat therefore gets its
    /// receipt however slow the log is, and whatever the leader's host does.
    pub fn settled_answer_to(&mut self, signed: &FromCell<MigrationBatch>) -> Option<AdminReply> {
        if self.halted || !self.state().is_active() {
            return None;
        }
        match self.vet_import(signed) {
            Err(refusal) => Some(AdminReply::Refused(refusal)),
            Ok((Body::Import(import), PendingReply::Receipt { subject }))
                if self.state().imports.has_used(&import) =>
            {
                let outcome = self.state().final_outcome(subject, &mut Ok(()))?;
                Some(AdminReply::Receipt(self.cell.sign(Receipt { subject, outcome })))
            }
            Ok(_) => None,
        }
    }

    pub fn census(&self) -> (u64, Vec<ReleaseCount>) {
        self.state_machine.census()
    }

    /// Whether `receipt` ends one of this cell's moves. A leader then proposes that.
    pub fn delivered(&mut self, receipt: &FromCell<Receipt>) -> bool {
        let sequence = self.migration_scheduler.signed_for(receipt, self.state(), &self.cell);
        if let Some(sequence) = sequence.filter(|_| self.consensus.can_propose() && !self.halted) {
            self.consensus.propose(&Body::Delivered(sequence));
        }
        sequence.is_some()
    }
}
