//! Operators' requests that reach the leader through a follower.
//!
//! Otherwise the leader's host could block every order, even the one that revokes its machine, by
//! closing one port. If it holds up or resets its links to the followers instead, they replace it.
//!
//! Nor can it crowd an order out with requests that need no key. Each signing key and each batch
//! of volumes has an allowance of its own, and a follower has one review answer all who have asked it for one.

use super::{Node, NodeStage};
use crate::message::Message;
use crate::output::Output;
use crate::round_trip::{RoundTrip, Timeout};
use crate::state::{EntryTerms, level_of_request};
use std::collections::BTreeMap;
use std::time::Duration;
use tallyguard_protocol::admin::{AdminReply, AdminRequest, Review};
use tallyguard_protocol::ids::{Hash, MemberId, PublicKey};
use tallyguard_protocol::order::{Receipt, SignedOrder};
use tallyguard_protocol::signed::{Statement, Untrusted};
use tallyguard_protocol::transfer::{FromCell, MigrationBatch};

/// A follower then sends the caller elsewhere. The request may still take effect.
const TIMEOUT: Timeout = Timeout { millis: 1500, round_trips: 3 };
/// Anyone can ask a follower, so the leader takes one request from each in this time, and a few in
/// a row. Callers that ask more often are sent on, and so find the leader itself.
const LEADERS_PACE: Duration = Duration::from_millis(100);
const BURST: u32 = 5;
/// A follower asks for reviews a little less often, so that the leader takes them all.
const FOLLOWERS_PACE: Duration = Duration::from_millis(125);
/// The tickets that a leader gives its followers' requests. Its caller's stay far below.
const FIRST_TICKET: u64 = 1 << 63;
/// No request has this number. It marks the receipt for a batch that a follower sent.
const FROM_ANOTHER_CELL: u64 = 0;

#[derive(Default)]
pub(super) struct ViaFollower {
    pub last_number: u64,
    /// What this node has passed to a leader, by number.
    passed_on: BTreeMap<u64, PassedOn>,
    /// What followers have passed to this node: by ticket, the follower and its number.
    taken: BTreeMap<u64, (MemberId, u64)>,
    /// When each allowance is whole again.
    rested_at: BTreeMap<PacedKind, Duration>,
    /// Those whose review has yet to be asked for, by ticket and nonce.
    reviewers: Vec<(u64, Hash)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum PacedKind {
    /// For a follower's reviews. It keeps one for itself too.
    Reviews(MemberId),
    /// For this key's orders that have the next number.
    Orders(PublicKey),
    /// For this key's entries that would create a volume.
    Entries(PublicKey),
    /// For one batch of volumes that the cell has yet to import.
    Import(Hash),
    Other(MemberId),
}

struct PassedOn {
    /// Their tickets, and the nonce of each that wants a review.
    callers: Vec<(u64, Option<Hash>)>,
    leader: MemberId,
    deadline: Duration,
}

impl ViaFollower {
    fn spend(&mut self, allowance: PacedKind, pace: Duration, burst: u32, now: Duration) -> bool {
        self.rested_at.retain(|_, rested_at| now < *rested_at);
        let rested_at = self.rested_at.entry(allowance).or_insert(now);
        let has_some = *rested_at < now + pace * burst;
        if has_some {
            *rested_at += pace;
        }
        has_some
    }
}

impl<T> Node<T> {
    /// Gives `request` back unless another node leads and must answer it.
    pub(super) fn pass_to_leader(
        &mut self,
        request: AdminRequest,
        ticket: u64,
    ) -> Option<AdminRequest> {
        // A leader of an earlier release closes the link over a message that it cannot decode.
        let is_readable = level_of_request(&request) <= self.cell_level();
        let is_for_the_leader = request.needs_the_leader() && ticket < FIRST_TICKET && is_readable;
        let Some(leader) = self.other_leader().filter(|_| is_for_the_leader) else {
            return Some(request);
        };
        match &request {
            AdminRequest::Review { nonce } => self.via_follower.reviewers.push((ticket, *nonce)),
            // The leader checks orders beyond our allowance, and must not be sent junk to check.
            _ if let Err(why) = self.check_signer_of(&request) => {
                self.out
                    .push(Output::Admin { ticket, reply: AdminReply::Refused(why.to_string()) });
            }
            _ => {
                let message = self.pass_on(request, vec![(ticket, None)], leader);
                self.out.push(message);
            }
        }
        None
    }

    fn check_signer_of(&self, request: &AdminRequest) -> Result<(), Untrusted> {
        match request {
            AdminRequest::Order(order) => order.verify(self.authority()).map(drop),
            AdminRequest::Enter(entry) => entry.verify(self.authority()).map(drop),
            AdminRequest::Create(creation) => creation.verify(self.authority()).map(drop),
            _ => Ok(()),
        }
    }

    fn other_leader(&self) -> Option<MemberId> {
        let NodeStage::Member(me) = &self.stage else { return None };
        let leader = me.consensus.leader().filter(|_| !me.state().is_blank() && !me.halted);
        leader.filter(|&leader| leader != self.me.member)
    }

    fn pass_on(
        &mut self,
        request: AdminRequest,
        callers: Vec<(u64, Option<Hash>)>,
        leader: MemberId,
    ) -> Output<T> {
        let round_trip = match &self.stage {
            NodeStage::Member(me) => me.round_trip,
            _ => RoundTrip::default(),
        };
        let (via, deadline) = (&mut self.via_follower, self.now + TIMEOUT.at(round_trip));
        via.last_number += 1;
        via.passed_on.insert(via.last_number, PassedOn { callers, leader, deadline });
        Message::AdminRequest { number: via.last_number, request: Box::new(request) }.to(leader)
    }

    /// The review begins after each of its callers has asked, so it is fresh for them all.
    fn ask_for_a_review(&mut self, out: &mut Vec<Output<T>>) {
        let Some(&(_, nonce)) = self.via_follower.reviewers.first() else { return };
        let (leader, via) = (self.other_leader(), &mut self.via_follower);
        let Some(leader) = leader else {
            let tickets = via.reviewers.drain(..).map(|(ticket, _)| ticket);
            return out.extend(
                tickets.map(|ticket| Output::Admin { ticket, reply: AdminReply::NotLeader }),
            );
        };
        if via.spend(PacedKind::Reviews(self.me.member), FOLLOWERS_PACE, BURST - 1, self.now) {
            let callers =
                via.reviewers.drain(..).map(|(ticket, nonce)| (ticket, Some(nonce))).collect();
            out.push(self.pass_on(AdminRequest::Review { nonce }, callers, leader));
        }
    }

    pub(super) fn take_from_follower(
        &mut self,
        from: MemberId,
        number: u64,
        request: AdminRequest,
    ) {
        let allowance = match &request {
            AdminRequest::Review { .. } => PacedKind::Reviews(from),
            AdminRequest::Order(it) if self.is_next_order(it) => {
                PacedKind::Orders(it.delegation().key)
            }
            AdminRequest::Enter(it) if self.would_create(&request, (&**it).into()) => {
                PacedKind::Entries(it.delegation().key)
            }
            AdminRequest::Create(it) if self.would_create(&request, (&**it).into()) => {
                PacedKind::Entries(it.delegation().key)
            }
            AdminRequest::Import(it) if self.is_from_a_cell(it) => {
                PacedKind::Import(it.statement.unverified().hash())
            }
            _ => PacedKind::Other(from),
        };
        let via = &mut self.via_follower;
        via.last_number += 1;
        let ticket = FIRST_TICKET + via.last_number;
        via.taken.insert(ticket, (from, number));
        if request.needs_the_leader() && via.spend(allowance, LEADERS_PACE, BURST, self.now) {
            self.admin(request, ticket);
        } else {
            self.out.push(Output::Admin { ticket, reply: AdminReply::NotLeader });
        }
    }

    fn is_from_a_cell(&self, batch: &FromCell<MigrationBatch>) -> bool {
        matches!(&self.stage, NodeStage::Member(me) if me.last_batch.is(batch))
            || batch.verify(self.authority()).is_ok()
    }

    fn is_next_order(&self, signed: &SignedOrder) -> bool {
        let order = signed.unverified();
        self.stage.cell().is_some_and(|(charter, state)| {
            (order.sequence, order.cell) == (state.next_order(), charter.id())
                && signed.verify(self.authority()).is_ok()
        })
    }

    fn would_create(&self, request: &AdminRequest, terms: EntryTerms) -> bool {
        self.stage.cell().is_some_and(|(_, state)| {
            self.check_signer_of(request).is_ok()
                && state.plan_entry(terms).is_ok_and(|new| !new.is_empty())
        })
    }

    pub(super) fn pass_receipt_to_leader(&mut self, mut receipt: FromCell<Receipt>) {
        receipt.trim(self.authority());
        let reply = Box::new(AdminReply::Receipt(Box::new(receipt)));
        let message = Message::AdminReply { number: FROM_ANOTHER_CELL, reply };
        self.out.extend(self.other_leader().map(|leader| message.to(leader)));
    }

    pub(super) fn take_from_leader(&mut self, number: u64, reply: AdminReply) {
        if let (FROM_ANOTHER_CELL, AdminReply::Receipt(receipt), NodeStage::Member(me)) =
            (number, &reply, &mut self.stage)
        {
            me.delivered(receipt);
        }
        let Some(passed_on) = self.via_follower.passed_on.remove(&number) else { return };
        for (ticket, nonce) in passed_on.callers {
            let reply = match (&reply, nonce, &self.stage) {
                (AdminReply::Review(signed), Some(nonce), NodeStage::Member(me)) => {
                    let review = Review { nonce, ..signed.statement.unverified().clone() };
                    AdminReply::Review(me.cell.sign(review))
                }
                _ => reply.clone(),
            };
            self.out.push(Output::Admin { ticket, reply });
        }
    }

    /// Call last in each poll. It sends followers their replies, and gives up on a leader that has
    /// gone or is late.
    pub(super) fn return_to_followers(&mut self, out: &mut Vec<Output<T>>) {
        self.ask_for_a_review(out);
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
        let NodeStage::Member(me) = &mut self.stage else { return };
        let is_over = |_: &u64, it: &mut PassedOn| {
            self.now >= it.deadline || me.consensus.leader() != Some(it.leader)
        };
        let over = Vec::from_iter(passed_on.extract_if(.., is_over).map(|(_, it)| it));
        let was_cut_off = |it: &PassedOn| {
            me.consensus.last_leader().is_some_and(|(leader, _)| leader == it.leader)
                && (!self.failure_detector.is_linked(it.leader) || me.links.is_poor(it.leader))
        };
        if over.iter().any(was_cut_off) {
            me.leader_watch.lost_a_request(self.now);
        }
        let callers = over.into_iter().flat_map(|it| it.callers);
        out.extend(
            callers.map(|(ticket, _)| Output::Admin { ticket, reply: AdminReply::NotLeader }),
        );
    }
}
