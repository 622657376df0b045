//! A node's report on itself and its cell.
//!
//! An operator may stop one node and ask at once whether another can go. What we last heard would
//! still count the first, so a report for operators counts only the peers that answer a roll call
//! begun after the question. It leaves out those whose links have long been poor.

use super::{Node, NodeStage};
use crate::failure_detector::{FailureDetector, HEARTBEAT};
use crate::output::Output;
use crate::state::{FIRST_INDEX, State};
use crate::view;
use std::time::Duration;
use tallyguard_protocol::admin::AdminReply;
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::status::{Condition, NodeStatus, RestartObstacle, SeatState};

/// A peer that we hear, but that has not answered in this long, counts as down.
const ROLL_CALL_TIMEOUT: Duration = Duration::from_millis(500);
/// Anyone can cause a roll call, so heartbeats keep this far apart.
const LEAST_HEARTBEAT_GAP: Duration = Duration::from_millis(4);

/// A request to every peer to show that it is still there.
#[derive(Debug, Clone, Copy)]
pub struct RollCall {
    pub(super) number: u64,
    pub(super) deadline: Duration,
}

impl<T> Node<T> {
    /// How many seats the host's config lists, if that has changed since the charter was signed.
    /// It only affects the words that a node with no state has for its cell.
    pub fn with_configured_seats(self, seats: usize) -> Self {
        Self { configured_seats: Some(seats), ..self }
    }

    pub fn set_restart_obstacle(&mut self, obstacle: Option<RestartObstacle>) {
        self.restart_obstacle = obstacle;
    }

    /// What the node last heard, which may count a peer that has just stopped.
    pub fn status(&self) -> NodeStatus {
        self.status_given(&self.failure_detector)
    }

    /// Whether the cell may need this launch. A founder or a new voter is needed while its status
    /// still says that it is joining.
    pub fn has_a_vote(&self) -> bool {
        match self.stage.cell() {
            Some((_, state)) if !state.is_blank() => state.membership.votes(self.me.member),
            _ => self.took_part_in_founding,
        }
    }

    /// A large cell takes seconds to merge its logs, and to copy its first state and sync it. That
    /// must not pass for a majority that has restarted, or for bad disks.
    fn is_opening(&self, charter: &Charter, state: &State, condition: Condition) -> bool {
        let bootstrap_node = self.failure_detector.heartbeat(charter.body.bootstrap_node);
        let has_no_log_yet = self.took_part_in_founding
            || bootstrap_node.is_some_and(|heartbeat| heartbeat.applied <= FIRST_INDEX);
        match condition {
            Condition::Open => !state.is_blank() && !state.is_active(),
            _ if state.is_blank() => has_no_log_yet,
            Condition::DisksStalled => !state.is_active() && self.disk_fault.is_none(),
            _ => {
                let is_linked = |voter| self.failure_detector.is_linked(voter);
                state.index == FIRST_INDEX && state.membership.has_majority(is_linked)
            }
        }
    }

    pub fn call_roll(&mut self) -> RollCall {
        self.heartbeat_soon();
        RollCall {
            number: self.failure_detector.call_roll(),
            deadline: self.now + ROLL_CALL_TIMEOUT,
        }
    }

    /// The status that `roll_call` confirms, once it is over.
    pub fn confirmed_status(&self, roll_call: RollCall) -> Option<NodeStatus> {
        let RollCall { number, deadline } = roll_call;
        let links = match &self.stage {
            NodeStage::Member(me) => Some(&me.links),
            _ => None,
        };
        let is_poor = |peer| links.is_some_and(|it| it.is_lastingly_poor(peer));
        let is_over = self.now >= deadline;
        if !is_over && !self.failure_detector.all_answered(number, is_poor) {
            return None;
        }
        let has_answered =
            |peer| self.failure_detector.has_answered(peer, number) && !is_poor(peer);
        let mut status = self.status_given(&self.failure_detector.only(has_answered));
        // A voter that is only slow adds to no margin. But people close a cell that has no majority.
        if is_over
            && matches!(status.condition, Condition::NoMajority | Condition::MajorityRestarted)
        {
            let runs = |peer| has_answered(peer) || links.is_some_and(|it| it.still_echoes(peer));
            status.condition = self.status_given(&self.failure_detector.only(runs)).condition;
        }
        Some(status)
    }

    pub(super) fn heartbeat_soon(&mut self) {
        self.next_heartbeat = self.next_heartbeat.min(self.last_heartbeat + LEAST_HEARTBEAT_GAP);
    }

    pub(super) fn send_heartbeats(&mut self, out: &mut Vec<Output<T>>) {
        if self.now >= self.next_heartbeat {
            self.last_heartbeat = self.now;
            self.next_heartbeat = self.now + HEARTBEAT;
            for peer in self.failure_detector.linked() {
                out.extend(self.claim_for(peer));
                out.push(self.heartbeat_to(peer));
            }
        }
    }

    /// Roll calls end in the order in which they began.
    pub(super) fn answer_status_requests(&mut self, out: &mut Vec<Output<T>>) {
        while let Some(&(ticket, roll_call)) = self.status_tickets.front()
            && let Some(status) = self.confirmed_status(roll_call)
        {
            self.status_tickets.pop_front();
            out.push(Output::Admin { ticket, reply: AdminReply::Status(Box::new(status)) });
        }
    }

    fn status_given(&self, failure_detector: &FailureDetector) -> NodeStatus {
        let mut status = NodeStatus {
            lineage: self.credentials.identity().manifest.origin.lineage(),
            cell: None,
            member: self.me.member,
            seat: None,
            state: SeatState::Joining,
            condition: Condition::AwaitingCharter,
            leader: None,
            term: 0,
            elections: 0,
            applied: 0,
            disk: self.disk_fault.map(|(fault, _)| fault).or(self.slowness()),
            restart_obstacle: self.restart_obstacle,
            view: None,
            parking: Some(self.parking_status()),
            keeper: Some(self.keeper_status()),
        };
        let Some((charter, state)) = self.stage.cell() else { return status };
        let seats = self.configured_seats.unwrap_or(state.membership.seats.len());
        status.cell = Some(charter.id());
        status.seat = state.membership.seat_on(self.me.machine);
        status.state = view::role(self.me.member, &state.membership, failure_detector);
        status.condition = view::condition(self.me, &state.membership, failure_detector, seats);
        if self.is_opening(charter, state, status.condition) {
            status.condition = Condition::AwaitingActivation;
        }
        // Its vote counts towards the majority that it waits for.
        if self.hop() > 0 && status.condition != Condition::Open && self.has_a_vote() {
            status.state = SeatState::Voter;
        }
        let may_resume = status.parking.is_some_and(|it| it.can_resume || it.parked.is_some())
            || self.expects_others_to_resume();
        if status.condition == Condition::MajorityRestarted && may_resume {
            status.condition = Condition::NoMajority;
        }
        status.condition = self.release_mismatch().unwrap_or(status.condition);
        // A floor may rise over a running node, and its host does not learn the floors.
        if self.me.security_version < state.floors.node
            || self.me.signer_serial < state.floors.signer
        {
            status.restart_obstacle.get_or_insert(RestartObstacle::Manifest);
        }
        // A removed seat admits nobody.
        if state.membership.votes(self.me.member)
            && status.seat.is_some_and(|seat| state.membership.retired.contains(&seat))
        {
            status.restart_obstacle = Some(RestartObstacle::SeatRemoved);
        }
        status.applied = state.index;
        status.view = (!state.is_blank()).then(|| view::cell_view(state, failure_detector));
        if let NodeStage::Member(me) = &self.stage {
            status.leader = me.consensus.leader();
            status.term = me.consensus.term();
            status.elections = me.consensus.elections();
            if me.halted {
                status.condition = Condition::Halted;
                status.leader = None;
            }
        }
        status
    }
}
