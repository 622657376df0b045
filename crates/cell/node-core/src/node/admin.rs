//! What operators and other cells may ask of a node, at any stage of its launch.

use super::{Node, NodeStage};
use crate::member::AdminProposal;
use crate::output::Output;
use crate::state::AnyEntry;
use crate::state::State;
use crate::view::cell_view;
use tallyguard_protocol::admin::{AdminReply, AdminRequest, PAGE_ITEMS, Page};
use tallyguard_protocol::founding::LaterIdentity;
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::naming::NamingReport;
use tallyguard_protocol::signed::Statement;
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
    pub fn admin(&mut self, mut request: AdminRequest, ticket: u64) {
        request.trim(self.authority());
        if let (AdminRequest::Import(batch), NodeStage::Member(me)) = (&request, &mut self.stage)
            && let Some(reply) = me.settled_answer_to(batch)
        {
            return self.out.push(Output::Admin { ticket, reply });
        }
        let Some(request) = self.pass_to_leader(request, ticket) else { return };
        let reply = match request {
            AdminRequest::Status => {
                let roll_call = self.call_roll();
                self.status_tickets.push_back((ticket, roll_call));
                None
            }
            AdminRequest::Parking => Some(AdminReply::Parking(self.parking_status())),
            AdminRequest::Keeper => Some(AdminReply::Keeper(self.keeper_status())),
            AdminRequest::Offer { nonce } => {
                Some(self.as_founder(|node| AdminReply::Offer(Box::new(node.offer(nonce)))))
            }
            AdminRequest::LoggedFloors => {
                Some(AdminReply::Refused("plan with the tools of this node's release".into()))
            }
            AdminRequest::LogReport => {
                Some(self.as_founder(|node| AdminReply::LogReport(Box::new(node.report()))))
            }
            AdminRequest::LogPart { cargo, number } => Some(self.give_log_part(cargo, number)),
            AdminRequest::TakeLogPart(part) => Some(self.take_log_part(&part)),
            AdminRequest::Install { charter, offers } => Some(self.install(*charter, &offers)),
            AdminRequest::Halt(_) => Some(AdminReply::Refused(
                "that halt order would never expire; draft another with this release".into(),
            )),
            AdminRequest::RootHaltChallenge => Some(match self.root_halt_challenge() {
                Some(challenge) => AdminReply::HaltChallenge(challenge),
                None => AdminReply::Refused(Condition::AwaitingCharter.to_string()),
            }),
            AdminRequest::RootHalt(order) => self.halt(self.vet_halt_by_roots(&order), ticket),
            AdminRequest::HaltIfClosed(order) => self.take_halt_by_signer(order, ticket),
            AdminRequest::HaltChallenge => Some(match self.check_lost_majority(None) {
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
            AdminRequest::MovesById { after, .. } => {
                Some(self.page(&request, AdminReply::MovesById, |state| {
                    (state.next_order() - 1, Vec::from_iter(state.open_move_by_id_after(after)))
                }))
            }
            AdminRequest::Whereabouts { after, most, .. } => {
                Some(self.page(&request, AdminReply::Whereabouts, |state| {
                    let rows = state.rows.after(after, PAGE_ITEMS.min(most.into())).into_iter();
                    let listed =
                        rows.filter_map(|(volume, row)| Some((volume, row.whereabouts()?)));
                    (state.volumes(), listed.collect())
                }))
            }
            AdminRequest::ClosedFloors { .. } => {
                Some(self.page(&request, AdminReply::ClosedFloors, |state| {
                    (1, vec![state.closed_floors()])
                }))
            }
            AdminRequest::Census { .. } => Some(match &self.stage {
                NodeStage::Member(me) => self.page(&request, AdminReply::Census, |_| me.census()),
                _ => AdminReply::NotLeader,
            }),
            AdminRequest::Activate(order) => {
                self.admin_proposal(AdminProposal::Activate(order, None), ticket)
            }
            AdminRequest::ActivateSuccessor(order, confirmation) => {
                self.admin_proposal(AdminProposal::Activate(order, Some(confirmation)), ticket)
            }
            AdminRequest::Order(order) => self.admin_proposal(AdminProposal::Order(order), ticket),
            AdminRequest::Enter(it) => {
                self.admin_proposal(AdminProposal::Enter(AnyEntry::Entry(it.into())), ticket)
            }
            AdminRequest::Create(it) => {
                self.admin_proposal(AdminProposal::Enter(AnyEntry::Creation(it.into())), ticket)
            }
            AdminRequest::Naming { nonce } => Some(self.report_naming(nonce)),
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

    /// Tools give new names to the cells that answer, so a member with no leader does not.
    fn report_naming(&self, nonce: Hash) -> AdminReply {
        match &self.stage {
            NodeStage::Member(me)
                if !me.state().is_blank() && !me.halted && me.consensus.leader().is_some() =>
            {
                let (state, naming) =
                    (me.state(), me.state().naming().cloned().unwrap_or_default());
                let view = cell_view(state, &self.failure_detector);
                AdminReply::Naming(me.cell.sign(NamingReport {
                    nonce,
                    index: state.index,
                    naming,
                    view,
                    live: me.census().0,
                }))
            }
            _ => AdminReply::NotLeader,
        }
    }

    fn admin_proposal(&mut self, admin_proposal: AdminProposal, ticket: u64) -> Option<AdminReply> {
        match &mut self.stage {
            NodeStage::Member(me) => {
                let reply = me.admin_proposal(admin_proposal, ticket, &mut self.failure_detector);
                if me.awaits_a_roll_call() {
                    self.heartbeat_soon();
                }
                reply
            }
            _ => Some(AdminReply::NotLeader),
        }
    }
}
