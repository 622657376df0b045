//! All that a member does for a write or a read: it coordinates its own rounds, and votes in
//! everyone's. The rules are in [`crate::quorum`].
//!
//! It only reads the cell's state, and only appends to the log. Whatever needs the leader or the
//! cell's key goes back to the member as an [`Errand`].

mod duty;
mod held_votes;

use crate::consensus::Consensus;
use crate::message::Message;
use crate::output::Output;
use crate::quorum::{Accepted, Coordinator, Effect, Round, Tips, Vote, Waiter, accept};
use crate::state::{Row, StateMachine, Submission};
use duty::{DutyReport, by_place};
use held_votes::{HeldVote, HeldVotes};
use std::sync::Arc;
use std::time::Duration;
use tallyguard_protocol::admin::AdminReply;
use tallyguard_protocol::ids::{Hash, MemberId, VolumeId};
use tallyguard_protocol::planted::Bug;

pub(crate) struct WritePath<T> {
    me: MemberId,
    pub tips: Tips,
    pub coordinator: Coordinator<T>,
    held_votes: HeldVotes,
    pub duty: DutyReport,
    effects: Vec<Effect<T>>,
    /// The leader, term and rules index that the coordinator last saw.
    situation: (Option<MemberId>, u64, u64),
    /// A resumed member's state may lack a freeze or a floor that it had applied.
    sits_out: bool,
    pub largest_round: usize,
}

/// What the path borrows from its member for one call.
pub(crate) struct PathContext<'a, T> {
    pub state_machine: &'a StateMachine,
    pub consensus: &'a mut Consensus,
    pub now: Duration,
    pub out: &'a mut Vec<Output<T>>,
}

pub(crate) enum Errand {
    Submit(Arc<Submission>),
    SignInspection { volume: VolumeId, nonce: Hash, ticket: u64, row: Row },
}

impl<T> WritePath<T> {
    pub fn new(me: MemberId) -> Self {
        Self {
            me,
            tips: Tips::default(),
            coordinator: Coordinator::new(me),
            held_votes: HeldVotes::default(),
            duty: DutyReport::default(),
            effects: Vec::new(),
            situation: (None, 0, 0),
            sits_out: false,
            largest_round: 0,
        }
    }

    /// Takes no part in rounds until it has applied an entry of its own.
    pub fn resume(&mut self, tips: Tips, first_number: u64) {
        (self.tips, self.sits_out) = (tips, true);
        self.coordinator.number_from(first_number);
        self.coordinator.submit_own_entry();
    }

    pub fn sits_out(&self) -> bool {
        self.sits_out && !Bug::VotesBeforeCatchingUp.is_planted()
    }

    pub fn coordinate(&mut self, waiter: Waiter<T>, state_machine: &StateMachine) {
        self.duty.count_request();
        self.coordinator.take(waiter, state_machine, &self.tips, &mut self.effects);
    }

    /// Call once a tick.
    pub fn review_duty(&mut self, context: &mut PathContext<T>) {
        let leader = context.consensus.last_leader().map(|(leader, _)| leader);
        let voters = by_place(leader, &context.state_machine.state().membership);
        let place = voters.iter().position(|&it| it == self.me).map_or(u8::MAX, |at| at as u8);
        self.coordinator.prefer(&voters);
        context.out.extend(self.duty.review(place, context.now).map(Output::Duty));
    }

    pub fn abandon_all(&mut self) {
        self.coordinator.abandon_all(&mut self.effects);
    }

    /// Votes in a round. A round that finds no room is ignored, and its coordinator asks again.
    pub fn vote(&mut self, from: MemberId, round: &Round, context: &mut PathContext<T>) {
        let PathContext { state_machine, consensus, now, out } = context;
        self.largest_round = self.largest_round.max(round.question.requests());
        if self.sits_out() {
            return;
        }
        let advances = round.question.advances();
        let is_over_its_share =
            advances.is_some() && from != self.me && !self.held_votes.has_room_for(from);
        // Tips may be logged only after a checkpoint, or no recovery would read them.
        if is_over_its_share || state_machine.state().is_blank() || consensus.disk_is_backed_up() {
            return;
        }
        self.coordinator.count_stored(advances.unwrap_or(0), *now);
        match accept(round, state_machine, &mut self.tips, *now) {
            Accepted { vote, to_sync: None, .. } => self.send_vote(from, vote, out),
            Accepted { vote, to_sync: Some(tips), new_guards } => self.held_votes.hold(HeldVote {
                sequence_number: consensus.write_tips(tips, new_guards, *now, out),
                since: *now,
                coordinator: from,
                vote,
                advances: advances.unwrap_or(0),
            }),
        }
    }

    /// Sends the votes that the disk now stands behind, and moves every request on.
    pub fn poll(&mut self, context: &mut PathContext<T>) {
        let PathContext { state_machine, consensus, now, out } = context;
        let synced = consensus.synced_sequence_number();
        while let Some(HeldVote { since, coordinator, vote, .. }) = self.held_votes.release(synced)
        {
            self.send_vote(coordinator, Vote { sync: (*now - since).into(), ..vote }, out);
            self.coordinator.note_sync_end();
        }
        let state = state_machine.state();
        let situation = (consensus.leader(), consensus.term(), state.rules.index);
        if std::mem::replace(&mut self.situation, situation) != situation {
            self.coordinator.resend_now();
        }
        // A learner takes no requests, so its entry is all that it has to send.
        let owes_entry =
            self.coordinator.awaits_own_entry() && state.membership.members.contains_key(&self.me);
        if state.membership.votes(self.me) || owes_entry {
            self.coordinator.reroute_owners(state_machine, &self.tips, *now);
            self.coordinator.poll(state_machine, &self.tips, *now, &mut self.effects);
            self.sits_out &= self.coordinator.awaits_own_entry();
        }
    }

    pub fn release_claims(&mut self, widely_applied: u64) {
        self.coordinator.release_claims(widely_applied, &mut self.effects);
    }

    /// Puts out all that the coordinator has decided.
    #[must_use]
    pub fn flush(&mut self, context: &mut PathContext<T>) -> Vec<Errand> {
        let mut effects = std::mem::take(&mut self.effects);
        let errands = effects.drain(..).filter_map(|it| self.carry_out(it, context)).collect();
        self.effects = effects;
        errands
    }

    fn carry_out(&mut self, effect: Effect<T>, context: &mut PathContext<T>) -> Option<Errand> {
        let output = match effect {
            Effect::Answer(ticket, answer) => Output::Answer { ticket, answer },
            Effect::Shed(Waiter::Program(_, ticket)) => Output::Busy(ticket),
            Effect::Abandoned(Waiter::Program(_, ticket)) => Output::Redirect(ticket),
            Effect::Shed(Waiter::Inspector { ticket, .. })
            | Effect::Abandoned(Waiter::Inspector { ticket, .. }) => {
                Output::Admin { ticket, reply: AdminReply::NotLeader }
            }
            Effect::Ask(voter, round) if voter == self.me => {
                self.vote(voter, &round, context);
                return None;
            }
            Effect::Ask(voter, round) => Message::Round(round).to(voter),
            Effect::Submit(submission) => return Some(Errand::Submit(submission)),
            Effect::Inspected { volume, nonce, ticket, row } => {
                return Some(Errand::SignInspection { volume, nonce, ticket, row });
            }
        };
        context.out.push(output);
        None
    }

    fn send_vote(&mut self, to: MemberId, vote: Vote, out: &mut Vec<Output<T>>) {
        if to == self.me {
            self.coordinator.count(to, vote);
        } else {
            out.push(Message::Vote(vote).to(to));
        }
    }
}
