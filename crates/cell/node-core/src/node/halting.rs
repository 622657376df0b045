//! Who may halt a node: the roots, or a signing key once the node has lost its majority.

use super::majority_in_reach::may_reach_a_majority;
use super::{Node, NodeStage, RollCall};
use crate::output::{ExitReason, Output};
use tallyguard_protocol::admin::AdminReply;
use tallyguard_protocol::authority::{Authority, Delegated};
use tallyguard_protocol::ids::{CellId, Hash};
use tallyguard_protocol::order::{OrderRefused, RootHalt, SurvivorHalt};
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::signed::{Signed, Untrusted};
use tallyguard_protocol::status::Condition;

/// A signing key's order, which waits for the roll call that began with it.
pub(super) struct HaltBySigner {
    order: Box<Delegated<SurvivorHalt>>,
    ticket: u64,
    roll_call: RollCall,
}

impl<T> Node<T> {
    pub(super) fn authority(&self) -> &Authority {
        &self.credentials.identity().manifest.origin.authority
    }

    pub(super) fn root_halt_challenge(&self) -> Option<Hash> {
        Some(self.halt_challenge.for_roots(self.orders_mark()?, self.host_time))
    }

    fn orders_mark(&self) -> Option<[u64; 2]> {
        let (_, state) = self.stage.cell()?;
        Some(match &self.stage {
            NodeStage::Member(me) => me.order_turns.mark_of_unlimited_orders(state),
            _ => [state.next_order(), 0],
        })
    }

    pub(super) fn vet_halt_by_roots(&self, order: &Signed<RootHalt>) -> Result<CellId, String> {
        let RootHalt { cell, challenges } =
            self.authority().verify(order).map_err(|why| why.to_string())?;
        let is_fresh = self.orders_mark().is_some_and(|mark| {
            self.halt_challenge.is_fresh_for_roots(challenges, mark, self.host_time)
        });
        if is_fresh || Bug::RootHaltNeverExpires.is_planted() {
            return Ok(*cell);
        }
        Err("the halt order has expired: since it was drafted, a day has passed, this node has \
             restarted or the cell has taken an order from an unlimited key"
            .into())
    }

    /// What the node last heard may be from before a pause, so it asks its peers again.
    pub(super) fn take_halt_by_signer(
        &mut self,
        order: Box<Delegated<SurvivorHalt>>,
        ticket: u64,
    ) -> Option<AdminReply> {
        if let Err(refusal) = self.vet_halt_by_signer(&order, None) {
            return Some(AdminReply::Refused(refusal));
        }
        let roll_call = self.call_roll();
        self.halts_by_signers.push_back(HaltBySigner { order, ticket, roll_call });
        None
    }

    pub(super) fn review_halts_by_signers(&mut self) {
        if self.halt_challenge.current().is_some() && self.check_lost_majority(None).is_err() {
            self.halt_challenge.expire();
        }
        while let Some(HaltBySigner { order, ticket, roll_call }) =
            self.halts_by_signers.pop_front_if(|HaltBySigner { roll_call, .. }| {
                let has_answered =
                    |peer| self.failure_detector.has_answered(peer, roll_call.number);
                self.exited
                    || self.now >= roll_call.deadline
                    || self.failure_detector.linked().all(has_answered)
            })
        {
            let reply = self.halt(self.vet_halt_by_signer(&order, Some(roll_call.number)), ticket);
            self.out.extend(reply.map(|reply| Output::Admin { ticket, reply }));
        }
    }

    fn vet_halt_by_signer(
        &self,
        order: &Delegated<SurvivorHalt>,
        roll_call: Option<u64>,
    ) -> Result<CellId, String> {
        let SurvivorHalt { halt, challenges } =
            order.verify(self.authority()).map_err(|why| why.to_string())?;
        let applied_floor = self.stage.cell().map_or(0, |(_, state)| state.floors.signer);
        if order.signer_serial() < applied_floor.max(self.parking.rules.signer_floor) {
            return Err(OrderRefused::SignerRetired.to_string());
        }
        self.check_lost_majority(roll_call)?;
        match self.halt_challenge.current() {
            Some(challenge) if challenges.contains(&challenge) => Ok(halt.cell),
            _ => Err("the halt order is not for this node's present outage; give it again".into()),
        }
    }

    /// Only the roots may close a cell that still serves, since only they can open it again.
    ///
    /// A signing key can bring about moments without a leader, but it can break no link. So the node
    /// must lack links to a majority, however long it has had no leader.
    pub(super) fn check_lost_majority(&self, roll_call: Option<u64>) -> Result<(), String> {
        let status = self.status();
        let has_lost_it = match (status.condition, self.stage.cell()) {
            (Condition::Halted, _) => true,
            // Any node that has just started has no links, and this one knows no voters.
            (Condition::NoMajority, Some((_, state))) if state.is_blank() => {
                return Err("the node has not joined, and has nothing to save; just stop it".into());
            }
            (Condition::NoMajority | Condition::MajorityRestarted, Some((_, state))) => {
                let has_links =
                    may_reach_a_majority(&self.me, state, &self.failure_detector, roll_call);
                status.leader.is_none()
                    && (!has_links || Bug::NoLeaderCountsAsLostMajority.is_planted())
            }
            _ => false,
        };
        let refusal = "the node has not lost its majority, so only the roots can halt it";
        if has_lost_it { Ok(()) } else { Err(refusal.into()) }
    }

    pub(super) fn halt(
        &mut self,
        verified: Result<CellId, String>,
        ticket: u64,
    ) -> Option<AdminReply> {
        let ours = self.stage.cell().map(|(charter, _)| charter.id());
        match verified {
            Err(refusal) => return Some(AdminReply::Refused(refusal)),
            Ok(cell) if Some(cell) != ours => {
                return Some(AdminReply::Refused(Untrusted::OtherCell("halt order").to_string()));
            }
            Ok(_) => {}
        }
        self.halt_tickets.push(ticket);
        self.halt_unasked();
        None
    }

    /// For a node that must exit anyway.
    pub fn halt_unasked(&mut self) {
        match &mut self.stage {
            NodeStage::Member(me) => me.halt(self.now, &self.failure_detector, &mut self.out),
            _ => self.exit(ExitReason::Halted),
        }
    }
}
