//! Orders that take a voter away: a permit, and the revocation of a voter's machine.
//!
//! The leader calls the roll first, since what it last heard may count a voter that has just stopped.
//! A revocation is never refused for what the leader fails to hear, which its host controls. It waits
//! until the other voters have shown that they can do without that machine. A voter that has the
//! permit may stop at any moment, so it does not count.

use super::Member;
use crate::admin_proposals::PendingReply;
use crate::failure_detector::FailureDetector;
use crate::output::Output;
use crate::round_trip::Timeout;
use crate::state::{Body, State, Vetted};
use std::sync::Arc;
use std::time::Duration;
use tallyguard_protocol::admin::AdminReply;
use tallyguard_protocol::ids::{MachineTag, MemberId, SeatId};
use tallyguard_protocol::order::{Action, OrderRefused};
use tallyguard_protocol::signed::Statement;

/// How long the caller waits for the roll call. A follower that passed the order on waits longer.
const PATIENCE: Timeout = Timeout { millis: 1000, round_trips: 1 };

pub(super) struct VoterStop {
    vetted: Arc<Vetted>,
    /// None once the caller has been told that a revocation is waiting.
    ticket: Option<u64>,
    roll_call: u64,
    deadline: Duration,
}

enum StopRuling {
    Propose { healthy: bool },
    Wait,
    WaitWithoutCaller(SeatId),
}

impl<T> Member<T> {
    pub(super) fn needs_a_roll_call(&self, vetted: &Vetted) -> bool {
        let order = vetted.signed.unverified();
        let stops_a_voter = match order.action {
            Action::Permit(_) => vetted.healthy,
            Action::RevokeMachine(machine) => voter_on(machine, self.state()).is_some(),
            _ => false,
        };
        stops_a_voter && order.sequence >= self.state().next_order()
    }

    pub(super) fn hold_for_a_roll_call(
        &mut self,
        vetted: Arc<Vetted>,
        ticket: u64,
        failure_detector: &mut FailureDetector,
    ) {
        let (roll_call, deadline) =
            (failure_detector.call_roll(), failure_detector.now() + PATIENCE.at(self.round_trip));
        self.voter_stops.push(VoterStop { vetted, ticket: Some(ticket), roll_call, deadline });
    }

    pub fn awaits_a_roll_call(&self) -> bool {
        self.voter_stops.iter().any(|stop| stop.ticket.is_some())
    }

    pub(super) fn review_voter_stops(
        &mut self,
        now: Duration,
        failure_detector: &FailureDetector,
        out: &mut Vec<Output<T>>,
    ) {
        for mut stop in std::mem::take(&mut self.voter_stops) {
            let mut reply = |ticket: Option<u64>, reply| {
                out.extend(ticket.map(|ticket| Output::Admin { ticket, reply }));
            };
            if self.halted || !self.consensus.leads() {
                reply(stop.ticket, AdminReply::NotLeader);
                continue;
            }
            match self.judge(&stop, now, failure_detector) {
                StopRuling::Propose { healthy }
                    if self.admin_proposals.has_room(&self.consensus) =>
                {
                    let order = stop.vetted.signed.unverified();
                    let (subject, sequence) = (order.hash(), order.sequence);
                    let body = Body::Order(Arc::new(Vetted {
                        healthy,
                        ..Arc::unwrap_or_clone(stop.vetted)
                    }));
                    let owed = PendingReply::OrderReceipt { subject, sequence };
                    match stop.ticket {
                        Some(it) => {
                            self.admin_proposals.propose(&mut self.consensus, &body, it, owed)
                        }
                        None => _ = self.consensus.propose(&body),
                    }
                }
                StopRuling::Propose { .. } | StopRuling::Wait => self.voter_stops.push(stop),
                StopRuling::WaitWithoutCaller(seat) => {
                    let mut why = OrderRefused::NeedsVoter(seat).to_string();
                    let membership = &self.state().membership;
                    let permit = membership.permit.map(|it| membership.members[&it].seat);
                    if let Some(permit) = permit.filter(|&permit| permit != seat) {
                        why += &format!(" ({})", OrderRefused::PermitOpen(permit));
                    }
                    reply(stop.ticket.take(), AdminReply::Refused(why));
                    let (signed, next) = (&stop.vetted.signed, self.state().next_order());
                    let is_same = |other: &VoterStop| {
                        other.vetted.signed.unverified() == signed.unverified()
                            && other.vetted.signed.delegation() == signed.delegation()
                            && other.ticket.is_none()
                    };
                    if signed.unverified().sequence == next && !self.voter_stops.iter().any(is_same)
                    {
                        self.voter_stops.push(stop);
                    }
                }
            }
        }
    }

    fn judge(
        &self,
        stop: &VoterStop,
        now: Duration,
        failure_detector: &FailureDetector,
    ) -> StopRuling {
        let (state, order) = (self.state(), stop.vetted.signed.unverified());
        let membership = &state.membership;
        let has_answered = |voter| failure_detector.has_answered(voter, stop.roll_call);
        let is_cut =
            |from, to| self.links.blames(from, to) || (from == self.me && self.links.is_poor(to));
        let is_late = now >= stop.deadline;
        let Action::RevokeMachine(machine) = order.action else {
            let stopping = match order.action {
                Action::Permit(seat) => state.voter_on(seat),
                _ => None,
            };
            let healthy = failure_detector.cell_can_spare(stopping, membership)
                && membership.voters.iter().all(|&voter| has_answered(voter))
                && membership.failures_tolerated(|_| true, is_cut) == membership.full_margin();
            return if healthy || is_late {
                StopRuling::Propose { healthy }
            } else {
                StopRuling::Wait
            };
        };
        let stays = |voter| {
            let its = membership.machine_of(voter);
            its != machine && !state.floors.revoked.contains(&its)
        };
        let can_serve = |voter| {
            stays(voter)
                && membership.permit != Some(voter)
                && has_answered(voter)
                && failure_detector.last_said_it_syncs(voter)
        };
        let healthy = membership.has_linked_majority(can_serve, is_cut);
        // Otherwise the state decides, whatever the leader has heard.
        let is_open = order.sequence >= state.next_order() && membership.has_majority(stays);
        match voter_on(machine, state).filter(|_| is_open && !healthy) {
            Some(voter) if is_late => {
                StopRuling::WaitWithoutCaller(membership.members[&voter].seat)
            }
            Some(_) => StopRuling::Wait,
            None => StopRuling::Propose { healthy },
        }
    }
}

/// None if the machine has been revoked already.
fn voter_on(machine: MachineTag, state: &State) -> Option<MemberId> {
    let voter =
        state.membership.all_voters().find(|&it| state.membership.machine_of(it) == machine);
    voter.filter(|_| !state.floors.revoked.contains(&machine))
}
