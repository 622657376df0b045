//! What operators and other cells may ask of a node, at any stage of its launch.

use super::{Node, NodeStage};
use crate::member::AdminProposal;
use crate::output::{ExitReason, Output};
use crate::state::State;
use tallyguard_protocol::admin::{AdminReply, AdminRequest, PAGE_ITEMS, Page};
use tallyguard_protocol::authority::{Authority, Delegated};
use tallyguard_protocol::founding::LaterIdentity;
use tallyguard_protocol::order::{Halt, OrderRefused, SurvivorHalt};
use tallyguard_protocol::signed::{Statement, Untrusted};
use tallyguard_protocol::status::Condition;
use tallyguard_protocol::transfer::FromCell;

impl<T> Node<T> {
    /// Has a recovery node report, in its offer, that its disk holds files of these identities.
    pub fn with_later_identities(mut self, later: Vec<LaterIdentity>) -> Self {
        if let NodeStage::FoundingNode(founding_node) = &mut self.stage {
            founding_node.later = later;
        }
        self
    }

    /// This checks signatures, so the caller must limit its rate.
    pub fn admin(&mut self, request: AdminRequest, ticket: u64) {
        let reply = match request {
            AdminRequest::Status => {
                let roll_call = self.call_roll();
                self.status_tickets.push_back((ticket, roll_call));
                None
            }
            AdminRequest::Offer { nonce } => {
                Some(self.as_founder(|node| AdminReply::Offer(Box::new(node.offer(nonce)))))
            }
            AdminRequest::LoggedFloors => Some(
                self.as_founder(|node| AdminReply::LoggedFloors(Box::new(node.logged_floors()))),
            ),
            AdminRequest::Install { charter, offers } => Some(self.install(*charter, &offers)),
            AdminRequest::Halt(order) => {
                let verified = self.authority().verify(&order).map_err(|why| why.to_string());
                self.halt(verified, ticket)
            }
            AdminRequest::HaltIfClosed(order) => self.halt(self.vet_halt_by_signer(&order), ticket),
            AdminRequest::HaltChallenge => Some(match self.check_lost_majority() {
                Ok(()) => AdminReply::HaltChallenge(self.halt_challenge.issue()),
                Err(refusal) => AdminReply::Refused(refusal),
            }),
            AdminRequest::Inspect { volume, nonce } => {
                self.admin_proposal(AdminProposal::Inspect { volume, nonce }, ticket)
            }
            AdminRequest::Review { nonce } => {
                self.admin_proposal(AdminProposal::Review { nonce }, ticket)
            }
            AdminRequest::Events { after, .. } => {
                Some(self.page(&request, AdminReply::Events, |state| {
                    (state.events.last_number(), state.events.after(after, PAGE_ITEMS))
                }))
            }
            AdminRequest::DetailedEvents { after, .. } => {
                Some(self.page(&request, AdminReply::DetailedEvents, |state| {
                    let events = state.detailed_events(after, PAGE_ITEMS, self.wall_clock);
                    (state.events.last_number(), events)
                }))
            }
            AdminRequest::Volumes { after, .. } => {
                Some(self.page(&request, AdminReply::Volumes, |state| {
                    let rows = state.rows.after(after, PAGE_ITEMS).into_iter();
                    (state.volumes(), rows.map(|(volume, row)| row.listed_as(volume)).collect())
                }))
            }
            AdminRequest::Orders { .. } => Some(self.page(&request, AdminReply::Orders, |state| {
                (state.next_order() - 1, state.latest_orders())
            })),
            AdminRequest::Moves { after, .. } => {
                Some(self.page(&request, AdminReply::Moves, |state| {
                    (state.next_order() - 1, Vec::from_iter(state.open_move_after(after)))
                }))
            }
            AdminRequest::Activate(order) => {
                self.admin_proposal(AdminProposal::Activate(order, None), ticket)
            }
            AdminRequest::ActivateSuccessor(order, confirmation) => {
                self.admin_proposal(AdminProposal::Activate(order, Some(confirmation)), ticket)
            }
            AdminRequest::Order(order) => self.admin_proposal(AdminProposal::Order(order), ticket),
            AdminRequest::Import(batch) => {
                self.admin_proposal(AdminProposal::Import(batch), ticket)
            }
        };
        self.out.extend(reply.map(|reply| Output::Admin { ticket, reply }));
    }

    /// `read` gives a list's total and some of its items. The work is done at once, and not after an
    /// entry, so that the caller's limit on our time covers it.
    fn page<I>(
        &self,
        request: &AdminRequest,
        reply: fn(Box<FromCell<Page<I>>>) -> AdminReply,
        read: impl FnOnce(&State) -> (u64, Vec<I>),
    ) -> AdminReply
    where
        Page<I>: Statement,
    {
        match &self.stage {
            NodeStage::Member(me) if !me.state().is_blank() => {
                let (index, (total, items)) = (me.state().index, read(me.state()));
                reply(me.cell.sign(Page { request: request.hash(), index, total, items }))
            }
            _ => AdminReply::NotLeader,
        }
    }

    fn authority(&self) -> &Authority {
        &self.credentials.identity().manifest.origin.authority
    }

    fn vet_halt_by_signer<'a>(
        &self,
        order: &'a Delegated<SurvivorHalt>,
    ) -> Result<&'a Halt, String> {
        let SurvivorHalt { halt, challenges } =
            order.verify(self.authority()).map_err(|why| why.to_string())?;
        if self.stage.cell().is_some_and(|(_, state)| order.signer_serial() < state.floors.signer) {
            return Err(OrderRefused::SignerRetired.to_string());
        }
        self.check_lost_majority()?;
        match self.halt_challenge.current() {
            Some(challenge) if challenges.contains(&challenge) => Ok(halt),
            _ => Err("the halt order is not for this node's present outage; give it again".into()),
        }
    }

    /// Only the roots may close a cell that still serves, since only they can open it again.
    pub(super) fn check_lost_majority(&self) -> Result<(), String> {
        let status = self.status();
        match status.condition {
            Condition::NoMajority if status.leader.is_none() => Ok(()),
            Condition::MajorityRestarted | Condition::Halted => Ok(()),
            _ => Err("the node has not lost its majority, so only the roots can halt it".into()),
        }
    }

    fn halt(&mut self, verified: Result<&Halt, String>, ticket: u64) -> Option<AdminReply> {
        let ours = self.stage.cell().map(|(charter, _)| charter.id());
        match verified {
            Err(refusal) => return Some(AdminReply::Refused(refusal)),
            Ok(halt) if Some(halt.cell) != ours => {
                return Some(AdminReply::Refused(Untrusted::OtherCell("halt order").to_string()));
            }
            Ok(_) => {}
        }
        self.halt_tickets.push(ticket);
        match &mut self.stage {
            NodeStage::Member(me) => me.halt(self.now, &self.failure_detector, &mut self.out),
            _ => self.exit(ExitReason::Halted),
        }
        None
    }

    fn admin_proposal(&mut self, admin_proposal: AdminProposal, ticket: u64) -> Option<AdminReply> {
        match &mut self.stage {
            NodeStage::Member(me) => {
                me.admin_proposal(admin_proposal, ticket, &self.failure_detector)
            }
            _ => Some(AdminReply::NotLeader),
        }
    }
}
