//! When a member takes requests, and what it does for its [`WritePath`].

use super::Member;
use crate::failure_detector::FailureDetector;
use crate::output::Output;
use crate::quorum::{Round, TipsWorker, Waiter};
use crate::state::{Row, Submission};
use crate::write_path::{Errand, PathContext, WritePath};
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
        if volume_state == VolumeState::Unknown {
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
        self.write_path.tips.worker()
    }

    pub fn last_round(&self) -> RoundTiming {
        self.write_path.coordinator.last_round_timing
    }

    pub(super) fn coordinate(&mut self, waiter: Waiter<T>) {
        self.write_path.coordinate(waiter, &self.state_machine);
    }

    pub fn take_round(
        &mut self,
        from: MemberId,
        round: &Round,
        now: Duration,
        out: &mut Vec<Output<T>>,
    ) {
        let (path, mut context) = self.path(now, out);
        path.vote(from, round, &mut context);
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
            && !self.is_catching_up()
            && state.is_active()
            && state.membership.votes(self.me)
            && self.touch.holds(others, failure_detector)
            && !self.is_lagging(now, failure_detector)
            && !self.consensus.disk_is_backed_up();
        if std::mem::replace(&mut self.serves, serves) && !serves {
            self.write_path.abandon_all();
        }
    }

    pub(super) fn review_duty(&mut self, now: Duration, out: &mut Vec<Output<T>>) {
        let (path, mut context) = self.path(now, out);
        path.review_duty(&mut context);
    }

    pub(super) fn serve(&mut self, now: Duration, out: &mut Vec<Output<T>>) {
        let (path, mut context) = self.path(now, out);
        path.poll(&mut context);
        if path.coordinator.holds_claims() {
            self.write_path.release_claims(self.widely_applied());
        }
        self.carry_out_effects(now, out);
        self.pass_on_late_submissions(now, out);
    }

    pub(super) fn carry_out_effects(&mut self, now: Duration, out: &mut Vec<Output<T>>) {
        let (path, mut context) = self.path(now, out);
        for errand in path.flush(&mut context) {
            match errand {
                Errand::Submit(submission) => self.submit(submission, now, out),
                Errand::SignInspection { volume, nonce, ticket, row } => {
                    let Row { volume_state, binding: Binding { program, machine, .. }, .. } = row;
                    let signed = self.cell.sign(Inspection {
                        volume,
                        nonce,
                        volume_state,
                        program,
                        machine,
                    });
                    out.push(Output::Admin { ticket, reply: AdminReply::Inspection(signed) });
                }
            }
        }
    }

    fn path<'a>(
        &'a mut self,
        now: Duration,
        out: &'a mut Vec<Output<T>>,
    ) -> (&'a mut WritePath<T>, PathContext<'a, T>) {
        let Self { write_path, state_machine, consensus, .. } = self;
        (write_path, PathContext { state_machine, consensus, now, out })
    }
}
