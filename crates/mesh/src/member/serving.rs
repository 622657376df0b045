//! A member's part in rounds, as the coordinator of its own and as a voter in everyone's.

use super::Member;
use crate::failure_detector::FailureDetector;
use crate::message::Message;
use crate::output::Output;
use crate::quorum::{Accepted, Effect, Round, TipsWorker, Vote, Waiter, accept};
use crate::state::{Row, Submission};
use std::sync::Arc;
use std::time::Duration;
use tallyguard_protocol::admin::{AdminReply, Inspection};
use tallyguard_protocol::frame::{Answer, Request};
use tallyguard_protocol::handshake::Creation;
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::record::{Command, VolumeState};
use tallyguard_protocol::timing::RoundTiming;
use tallyguard_protocol::transfer::Binding;

impl<T> Member<T> {
    pub fn request(&mut self, request: Request, ticket: T, out: &mut Vec<Output<T>>) {
        if self.serves {
            self.coordinate(Waiter::Program(request, ticket));
        } else {
            out.push(Output::Redirect(ticket));
        }
    }

    /// The answer says only that the welcome may go. If the log must be asked, it takes a voter.
    pub fn create_record(&mut self, creation: Creation, ticket: T, out: &mut Vec<Output<T>>) {
        let Creation { caller, key } = creation;
        let volume_state = self.state_machine.volume_state(caller.volume);
        if volume_state == VolumeState::Unknown && self.state().charges_boots() {
            self.request(
                Request { caller, serial: 0, command: Command::Create { key } },
                ticket,
                out,
            );
        } else {
            out.push(Output::Answer { ticket, answer: Answer::VolumeState(volume_state) });
        }
    }

    pub fn tips_worker(&self) -> TipsWorker {
        self.tips.worker()
    }

    pub fn last_round(&self) -> RoundTiming {
        self.coordinator.last_round_timing
    }

    pub(super) fn coordinate(&mut self, waiter: Waiter<T>) {
        self.coordinator.take(waiter, &self.state_machine, &self.tips, &mut self.effects);
    }

    /// Votes in a round. A round that finds no room is ignored, and its coordinator asks again.
    pub fn vote(&mut self, from: MemberId, round: &Round, now: Duration, out: &mut Vec<Output<T>>) {
        // Tips may be logged only after a checkpoint, or no recovery would read them.
        if self.state().is_blank() || self.consensus.disk_is_backed_up() {
            return;
        }
        match accept(round, &self.state_machine, &mut self.tips, now) {
            Accepted { vote, to_sync: None, .. } => self.send_vote(from, vote, out),
            Accepted { vote, to_sync: Some(tips), new_guards } => {
                let sequence_number = self.consensus.write_tips(tips, new_guards, now, out);
                self.unsynced_votes.push_back((sequence_number, now, from, vote));
            }
        }
    }

    /// Proposes a voter's submission soon, if this node leads.
    pub fn propose_submission(&mut self, submission: Arc<Submission>) {
        if self.consensus.can_propose() {
            self.proposals.gather(submission, self.consensus.term());
        }
        // An order or a change of voters is waiting, which no program's host can cause.
        if self.state().rules.is_draining() {
            self.proposals.propose(&mut self.consensus, self.state_machine.state());
        }
    }

    /// Takes requests only while it could get them answered, so that relays go elsewhere otherwise.
    pub(super) fn review_service(&mut self, now: Duration, failure_detector: &FailureDetector) {
        let state = self.state_machine.state();
        self.touch.review(&state.membership, failure_detector);
        let others = state.membership.voters.iter().copied().filter(|&voter| voter != self.me);
        let serves = !self.halted
            && state.is_active()
            && state.membership.votes(self.me)
            && self.touch.holds(others, failure_detector)
            && !self.is_lagging(now, failure_detector)
            && !self.consensus.disk_is_backed_up();
        if std::mem::replace(&mut self.serves, serves) && !serves {
            self.coordinator.abandon_all(&mut self.effects);
        }
    }

    /// Sends the votes that the disk now stands behind, and moves every request on.
    pub(super) fn serve(&mut self, now: Duration, out: &mut Vec<Output<T>>) {
        let synced = self.consensus.synced_sequence_number();
        while let Some((_, since, to, vote)) =
            self.unsynced_votes.pop_front_if(|held| held.0 <= synced)
        {
            self.send_vote(to, Vote { sync: (now - since).into(), ..vote }, out);
            if to != self.me {
                self.coordinator.start_rounds_early(now);
            }
        }
        let state = self.state_machine.state();
        let situation = (self.consensus.leader(), self.consensus.term(), state.rules.index);
        if std::mem::replace(&mut self.situation, situation) != situation {
            self.coordinator.resend_now();
        }
        if state.membership.votes(self.me) {
            self.coordinator.reroute_owners(&self.state_machine, &self.tips, now);
            self.coordinator.poll(&self.state_machine, &self.tips, now, &mut self.effects);
        }
        if self.coordinator.holds_claims() {
            self.coordinator.release_claims(self.widely_applied(), &mut self.effects);
        }
        self.carry_out_effects(now, out);
        self.pass_on_late_submissions(now, out);
    }

    pub(super) fn carry_out_effects(&mut self, now: Duration, out: &mut Vec<Output<T>>) {
        let mut effects = std::mem::take(&mut self.effects);
        effects.drain(..).for_each(|effect| self.carry_out(effect, now, out));
        self.effects = effects;
    }

    fn carry_out(&mut self, effect: Effect<T>, now: Duration, out: &mut Vec<Output<T>>) {
        match effect {
            Effect::Answer(ticket, answer) => out.push(Output::Answer { ticket, answer }),
            Effect::Inspected { volume, nonce, ticket, row } => {
                let Row { volume_state, binding: Binding { program, machine, .. }, .. } = row;
                let signed =
                    self.cell.sign(Inspection { volume, nonce, volume_state, program, machine });
                out.push(Output::Admin { ticket, reply: AdminReply::Inspection(signed) });
            }
            Effect::Shed(Waiter::Program(_, ticket)) => out.push(Output::Busy(ticket)),
            Effect::Abandoned(Waiter::Program(_, ticket)) => out.push(Output::Redirect(ticket)),
            Effect::Shed(Waiter::Inspector { ticket, .. })
            | Effect::Abandoned(Waiter::Inspector { ticket, .. }) => {
                out.push(Output::Admin { ticket, reply: AdminReply::NotLeader });
            }
            Effect::Ask(voter, round) if voter == self.me => self.vote(voter, &round, now, out),
            Effect::Ask(voter, round) => out.push(Message::Round(round).to(voter)),
            Effect::Submit(submission) => self.submit(submission, now, out),
        }
    }

    fn send_vote(&mut self, to: MemberId, vote: Vote, out: &mut Vec<Output<T>>) {
        if to == self.me {
            self.coordinator.count(to, vote);
        } else {
            out.push(Message::Vote(vote).to(to));
        }
    }
}
