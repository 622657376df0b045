//! Operators' requests that reach the leader through a follower.
//!
//! Otherwise the leader's host could block every order, even the one that revokes its machine, by
//! closing one port. If it holds up its links to the followers instead, they replace it.

use super::{Node, NodeStage};
use crate::message::Message;
use crate::output::Output;
use std::collections::BTreeMap;
use std::time::Duration;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::ids::MemberId;

/// A follower then sends the caller elsewhere. The request may still take effect.
const TIMEOUT: Duration = Duration::from_millis(1500);
/// Anyone can ask a follower, so the leader takes one request from each in this time, and a few in
/// a row. Callers that ask more often are sent on, and so find the leader itself.
const LEADERS_PACE: Duration = Duration::from_millis(100);
const BURST: u32 = 5;
/// The tickets that a leader gives its followers' requests. Its caller's stay far below.
const FIRST_TICKET: u64 = 1 << 63;

#[derive(Default)]
pub(super) struct ViaFollower {
    last_number: u64,
    /// What this node has passed to a leader, by number.
    passed_on: BTreeMap<u64, PassedOn>,
    /// What followers have passed to this node: by ticket, the follower and its number.
    taken: BTreeMap<u64, (MemberId, u64)>,
    /// When each follower's allowance is whole again.
    rested_at: BTreeMap<MemberId, Duration>,
}

struct PassedOn {
    ticket: u64,
    leader: MemberId,
    deadline: Duration,
}

impl<T> Node<T> {
    /// Gives `request` back unless another node leads and must answer it.
    pub(super) fn pass_to_leader(
        &mut self,
        request: AdminRequest,
        ticket: u64,
    ) -> Option<AdminRequest> {
        let leader = match &self.stage {
            NodeStage::Member(me) if me.has_peer_help() && !me.halted => me.consensus.leader(),
            _ => None,
        };
        let is_for_another = |&leader: &MemberId| {
            leader != self.me.member && request.needs_the_leader() && ticket < FIRST_TICKET
        };
        let Some(leader) = leader.filter(is_for_another) else { return Some(request) };
        let via = &mut self.via_follower;
        via.last_number += 1;
        via.passed_on
            .insert(via.last_number, PassedOn { ticket, leader, deadline: self.now + TIMEOUT });
        let message = Message::AdminRequest { number: via.last_number, request: Box::new(request) };
        self.out.push(message.to(leader));
        None
    }

    pub(super) fn take_from_follower(
        &mut self,
        from: MemberId,
        number: u64,
        request: AdminRequest,
    ) {
        let via = &mut self.via_follower;
        via.last_number += 1;
        let ticket = FIRST_TICKET + via.last_number;
        via.taken.insert(ticket, (from, number));
        via.rested_at.retain(|_, rested_at| self.now < *rested_at);
        let rested_at = via.rested_at.entry(from).or_insert(self.now);
        if request.needs_the_leader() && *rested_at < self.now + LEADERS_PACE * BURST {
            *rested_at += LEADERS_PACE;
            self.admin(request, ticket);
        } else {
            self.out.push(Output::Admin { ticket, reply: AdminReply::NotLeader });
        }
    }

    pub(super) fn take_from_leader(&mut self, number: u64, reply: AdminReply) {
        let passed_on = self.via_follower.passed_on.remove(&number);
        self.out.extend(passed_on.map(|PassedOn { ticket, .. }| Output::Admin { ticket, reply }));
    }

    /// Call last in each poll. It sends followers their replies, and gives up on a leader that has
    /// gone or is late.
    pub(super) fn return_to_followers(&mut self, out: &mut Vec<Output<T>>) {
        let ViaFollower { passed_on, taken, .. } = &mut self.via_follower;
        if !taken.is_empty() {
            for output in out.iter_mut() {
                if let Output::Admin { ticket, reply } = output
                    && let Some((follower, number)) = taken.remove(ticket)
                {
                    let reply = Box::new(std::mem::replace(reply, AdminReply::Done));
                    *output = Message::AdminReply { number, reply }.to(follower);
                }
            }
        }
        let NodeStage::Member(me) = &self.stage else { return };
        let is_over = |_: &u64, it: &mut PassedOn| {
            self.now >= it.deadline || me.consensus.leader() != Some(it.leader)
        };
        let refusal = |(_, it): (_, PassedOn)| Output::Admin {
            ticket: it.ticket,
            reply: AdminReply::NotLeader,
        };
        out.extend(passed_on.extract_if(.., is_over).map(refusal));
    }
}
