//! Where each request goes next, until it is answered.
//!
//! A round only ever says yes, in [`Coordinator::ack`]. Every other answer may be final for a
//! program, and this voter's state may be old. So it is given in [`Coordinator::resume`], once this
//! voter has applied an entry that was proposed after the request arrived.

use super::effect::{Effect, Waiter};
use super::messages::{Question, Round};
use super::owner_request::{OwnerRequest, record_to_ack};
use super::rounds::{Decided, Rounds};
use super::submitter::Submitter;
use super::{Tips, Vote};
use crate::round_trip::RoundTrip;
use crate::state::{Ballot, Guards, StateMachine, Tip};
use std::collections::BTreeMap;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use tallyguard_protocol::event::Event;
use tallyguard_protocol::frame::{Answer, Request};
use tallyguard_protocol::ids::{MemberId, VolumeId};
use tallyguard_protocol::planted::{Bug, Size};
use tallyguard_protocol::record::{Command, Record, VolumeState};
use tallyguard_protocol::timing::RoundTiming;

/// More unanswered requests than this are shed.
const MAX_UNANSWERED: Size = Size { usual: 1 << 17, shrunk: 24 };

#[derive(Debug, Clone)]
pub(crate) struct Coordinator<T> {
    advances: Rounds<(VolumeId, Tip), OwnerRequest<T>>,
    confirmations: Rounds<(VolumeId, Ballot), OwnerRequest<T>>,
    lookups: Rounds<VolumeId, Waiter<T>>,
    /// Rounds that store nothing, and so show how quickly a majority could commit an entry.
    trials: Rounds<(), ()>,
    has_finished_trial: bool,
    submitter: Submitter<T>,
    /// The answers to claims, each behind the index that a majority must first have applied. The
    /// new owner's writes may reach any voter, which must be able to learn of it without the leader.
    held_claims: VecDeque<(u64, Request, T, Answer)>,
    /// They have had their entry, but their volume was frozen. Beside them is the index of the last
    /// freeze that had been settled then.
    behind_a_freeze: (Vec<Waiter<T>>, u64),
    me: MemberId,
    /// How far each other member is known to have applied the log.
    applied: BTreeMap<MemberId, u64>,
    last_round: u64,
    unanswered: usize,
    /// Of the last round of advances.
    pub last_round_timing: RoundTiming,
}

impl<T> Coordinator<T> {
    pub fn new(me: MemberId) -> Self {
        Self {
            advances: Rounds::new(me, Question::Store),
            confirmations: Rounds::new(me, Question::Confirm),
            lookups: Rounds::new(me, Question::Lookup),
            trials: Rounds::new(me, |_| Question::Store(Arc::default())),
            has_finished_trial: false,
            submitter: Submitter::new(me),
            held_claims: VecDeque::new(),
            behind_a_freeze: (Vec::new(), 0),
            me,
            applied: BTreeMap::new(),
            last_round: 0,
            unanswered: 0,
            last_round_timing: RoundTiming::default(),
        }
    }

    pub fn take(
        &mut self,
        waiter: Waiter<T>,
        state_machine: &StateMachine,
        tips: &Tips,
        effects: &mut Vec<Effect<T>>,
    ) {
        if self.unanswered >= MAX_UNANSWERED.get() {
            return effects.push(Effect::Shed(waiter));
        }
        self.unanswered += 1;
        match waiter {
            Waiter::Program(request, ticket) if is_wrongly_answered_at_once(&request, tips) => {
                let volume_state = state_machine.volume_state(request.caller.volume);
                self.answer(ticket, Answer::VolumeState(volume_state), effects);
            }
            waiter => self.route(waiter, state_machine, tips),
        }
    }

    pub fn note_applied(&mut self, member: MemberId, index: u64, state_machine: &StateMachine) {
        let members = &state_machine.state().membership.members;
        let applied = self.applied.entry(member).or_default();
        *applied = index.max(*applied);
        self.applied.retain(|member, _| members.contains_key(member));
    }

    pub fn applied_by_peers(&self) -> &BTreeMap<MemberId, u64> {
        &self.applied
    }

    pub fn count(&mut self, from: MemberId, vote: Vote) {
        let _too_late = (self.advances.count(from, vote))
            .and_then(|vote| self.confirmations.count(from, vote))
            .and_then(|vote| self.lookups.count(from, vote))
            .and_then(|vote| self.trials.count(from, vote));
    }

    /// Answers all that can be answered, and sends all that is due.
    pub fn poll(
        &mut self,
        state_machine: &StateMachine,
        tips: &Tips,
        now: Duration,
        effects: &mut Vec<Effect<T>>,
    ) {
        let state = state_machine.state();
        while let Some(round) = self.advances.take_decided(state, now) {
            self.last_round_timing = round.timing(now);
            let is_stored = |(volume, tip): (_, Tip), record: &Record| {
                Ballot::of(record) == tip.ballot
                    && (record.counter == tip.counter
                        || state_machine.volume_state(volume) == VolumeState::Live(*record))
            };
            self.ack(round, is_stored, state_machine, tips, effects);
        }
        while let Some(round) = self.confirmations.take_decided(state, now) {
            let is_confirmed = |(_, ballot), record: &Record| Ballot::of(record) == ballot;
            self.ack(round, is_confirmed, state_machine, tips, effects);
        }
        while let Some(round) = self.lookups.take_decided(state, now) {
            for (verdict, waiter) in round.verdicts() {
                self.submitter.push(waiter, verdict.highest_tip);
            }
        }
        self.has_finished_trial |= self.trials.take_decided(state, now).is_some();
        let mut resumed = self.submitter.take_applied(state);
        let settled = state.freezes.settled();
        if std::mem::replace(&mut self.behind_a_freeze.1, settled) != settled {
            resumed.append(&mut self.behind_a_freeze.0);
        }
        resumed.into_iter().for_each(|waiter| self.resume(waiter, state_machine, tips, effects));

        let guarded = |voter, round: &Round, owners: &[_]| {
            let own = (voter == self.me).then_some(state.index);
            let applied = own.or(self.applied.get(&voter).copied()).unwrap_or(0);
            with_guards(round, owners, applied, state_machine)
        };
        self.advances.send(&mut self.last_round, state, now, guarded, effects);
        self.confirmations.send(&mut self.last_round, state, now, as_it_is, effects);
        self.lookups.send(&mut self.last_round, state, now, as_it_is, effects);
        self.trials.send(&mut self.last_round, state, now, as_it_is, effects);
        effects.extend(self.submitter.next(state_machine, tips, now).map(Effect::Submit));
    }

    pub fn note_round_trip(&mut self, round_trip: RoundTrip) {
        self.submitter.round_trip = round_trip;
    }

    /// Gives a round to each owner's request that waits for a late entry, but no longer needs one.
    /// It came before this voter had applied its sender's claim.
    pub fn reroute_owners(&mut self, state_machine: &StateMachine, tips: &Tips, now: Duration) {
        let is_owners = |waiter: &Waiter<T>| matches!(waiter, Waiter::Program(request, _) if state_machine.record_to_ack(request).is_some());
        for waiter in self.submitter.withdraw_if_late(is_owners, now) {
            self.route(waiter, state_machine, tips);
        }
    }

    pub fn holds_claims(&self) -> bool {
        !self.held_claims.is_empty()
    }

    /// Answers the claims that a majority knows of, now that it has applied up to `index`.
    pub fn release_claims(&mut self, index: u64, effects: &mut Vec<Effect<T>>) {
        while let Some((_, _, ticket, answer)) = self.held_claims.pop_front_if(|it| it.0 <= index) {
            self.answer(ticket, answer, effects);
        }
    }

    /// Starts a trial round, unless one is open.
    pub fn start_trial(&mut self) {
        if self.trials.is_idle() {
            self.trials.push((), ());
        }
    }

    /// Whether a trial round has finished since the last call.
    pub fn take_finished_trial(&mut self) -> bool {
        std::mem::take(&mut self.has_finished_trial)
    }

    /// See [`Submitter::probe`].
    pub fn probe(&mut self) {
        self.submitter.probe();
    }

    /// Submits an entry, which then comes after all that any member has applied so far.
    pub fn submit_own_entry(&mut self) {
        self.submitter.own_entry = Some(self.submitter.last_number + 1);
    }

    pub fn awaits_own_entry(&self) -> bool {
        self.submitter.own_entry.is_some()
    }

    /// Otherwise a late vote on an earlier launch's round would ack one of this launch's.
    pub fn number_from(&mut self, first_number: u64) {
        self.submitter.last_number = first_number;
        if !Bug::ReusesRoundNumbers.is_planted() {
            self.last_round = first_number;
        }
    }

    pub fn last_number(&self) -> u64 {
        self.last_round.max(self.submitter.last_number)
    }

    /// See [`Submitter::sweep`].
    pub fn sweep(
        &mut self,
        state_machine: &StateMachine,
        tips: &mut Tips,
        now: Duration,
        idle: Duration,
    ) {
        self.submitter.sweep(state_machine, tips, now, idle);
    }

    /// When the requests that are gathering may become a round.
    pub fn next_round(&self) -> Option<Duration> {
        [self.advances.due(), self.confirmations.due(), self.lookups.due()]
            .into_iter()
            .flatten()
            .min()
    }

    /// Whether a vote that came now might end a round. One that stores takes a sync first.
    pub fn expects_votes(&self) -> bool {
        self.advances.is_being_decided() || !self.confirmations.is_idle() || !self.lookups.is_idle()
    }

    pub fn has_rounds(&self) -> bool {
        !self.advances.is_idle() || self.expects_votes()
    }

    /// This voter has been asked to store so many advances, by any coordinator.
    pub fn count_stored(&mut self, advances: usize, now: Duration) {
        self.advances.late_copies.count_stored(advances, now);
    }

    pub fn stores_much(&self, now: Duration) -> bool {
        self.advances.late_copies.is_still_heavy(now)
    }

    /// Of equally near voters, rounds go to the first of these.
    pub fn prefer(&mut self, voters: &[MemberId]) {
        // A heavy load is too much for any one majority.
        let voters = if self.advances.late_copies.is_heavy() { &[] } else { voters };
        self.advances.prefer(voters);
        self.confirmations.prefer(voters);
    }

    /// Whether one round follows another, so that a request or a vote is always about to come.
    pub fn is_in_full_swing(&self) -> bool {
        self.advances.is_heavy() && !self.advances.is_idle()
    }

    pub fn note_sync_end(&mut self) {
        self.advances.note_sync_end();
        self.confirmations.note_sync_end();
    }

    /// When a round next starts, or goes to more voters.
    pub fn next_wake(&self) -> Option<Duration> {
        let widenings = [
            self.advances.next_widening(),
            self.confirmations.next_widening(),
            self.lookups.next_widening(),
        ];
        widenings.into_iter().flatten().chain(self.next_round()).min()
    }

    /// The voters, the leader or the links have changed, so what is unanswered may now be answered.
    pub fn resend_now(&mut self) {
        self.advances.resend_now();
        self.confirmations.resend_now();
        self.lookups.resend_now();
        self.trials.resend_now();
        self.submitter.resend_now();
    }

    /// A claim that is still held goes too: the voters that stay may not have heard of it.
    pub fn abandon_all(&mut self, effects: &mut Vec<Effect<T>>) {
        let claims = self.held_claims.drain(..).map(|(_, request, ticket, _)| (request, ticket));
        let owners = self.advances.abandon().chain(self.confirmations.abandon());
        let programs = claims.chain(owners.map(|it| (it.request, it.ticket)));
        let waiters = (programs.map(|(request, ticket)| Waiter::Program(request, ticket)))
            .chain(self.lookups.abandon())
            .chain(self.submitter.abandon())
            .chain(self.behind_a_freeze.0.drain(..));
        effects.extend(waiters.map(Effect::Abandoned));
        self.unanswered = 0;
    }

    fn route(&mut self, waiter: Waiter<T>, state_machine: &StateMachine, tips: &Tips) {
        let Waiter::Program(request, ticket) = waiter else {
            return self.send_through_log(waiter, tips);
        };
        let volume = request.caller.volume;
        let Some(record) = record_to_ack(&request, state_machine) else {
            return self.send_through_log(Waiter::Program(request, ticket), tips);
        };
        let is_busy = self.advances.is_heavy() || self.confirmations.is_heavy();
        let cached = is_busy.then_some((state_machine.state().index, record));
        let owner = OwnerRequest { request, ticket, cached };
        match request.command {
            Command::Advance { .. } => self.advances.push((volume, Tip::of(&record)), owner),
            _ => self.confirmations.push((volume, Ballot::of(&record)), owner),
        }
    }

    fn send_through_log(&mut self, waiter: Waiter<T>, tips: &Tips) {
        if waiter.reads_the_head() {
            self.lookups.push(waiter.volume(), waiter);
        } else {
            // With this tip folded first, a claim that is already stale freezes nothing.
            let tip = waiter.operation().and_then(|_| tips.get(waiter.volume()));
            self.submitter.push(waiter, tip);
        }
    }

    /// The one way out for an ack. The rules may have changed since the round began, so each request
    /// is judged again, by what this voter has applied now. `vouches_for` says whether the votes on
    /// an item stand behind the record that would be sent.
    fn ack<I: Copy>(
        &mut self,
        round: Decided<I, OwnerRequest<T>>,
        vouches_for: impl Fn(I, &Record) -> bool,
        state_machine: &StateMachine,
        tips: &Tips,
        effects: &mut Vec<Effect<T>>,
    ) {
        assert!(round.has_majority_in(state_machine.state()), "an ack has its majority");
        let uncached =
            round.waiters().iter().filter(|it| it.cached_record(state_machine).is_none());
        state_machine.state().rows.prefetch(uncached.map(|it| it.request.caller.volume));
        for (verdict, owner) in round.verdicts() {
            let accepted = |record: &Record| !verdict.refused && vouches_for(verdict.item, record);
            match owner.record_to_ack(state_machine).filter(accepted) {
                Some(record) => {
                    self.answer(
                        owner.ticket,
                        Answer::VolumeState(VolumeState::Live(record)),
                        effects,
                    );
                }
                None => self.send_through_log(Waiter::Program(owner.request, owner.ticket), tips),
            }
        }
    }

    /// Goes on with a request, now that `state_machine` holds an entry that came after it.
    fn resume(
        &mut self,
        waiter: Waiter<T>,
        state_machine: &StateMachine,
        tips: &Tips,
        effects: &mut Vec<Effect<T>>,
    ) {
        let volume = waiter.volume();
        match waiter {
            // A program does not resend what was answered, so a command that can still succeed waits.
            Waiter::Program(request, _) if state_machine.would_obey(&request) => {
                if state_machine.state().freezes.contains(volume) {
                    self.behind_a_freeze.0.push(waiter);
                } else {
                    self.route(waiter, state_machine, tips);
                }
            }
            Waiter::Program(request, ticket) => {
                let answer = state_machine.answer(&request);
                self.submitter.report(Event::answered(&request, &answer), state_machine.state());
                if matches!(request.command, Command::Claim { .. }) {
                    let index = state_machine.state().index;
                    self.held_claims.push_back((index, request, ticket, answer));
                } else {
                    self.answer(ticket, answer, effects);
                }
            }
            Waiter::Inspector { nonce, ticket, .. } => {
                self.unanswered -= 1;
                let row = state_machine.row(volume).clone();
                effects.push(Effect::Inspected { volume, nonce, ticket, row });
            }
        }
    }

    fn answer(&mut self, ticket: T, answer: Answer, effects: &mut Vec<Effect<T>>) {
        self.unanswered -= 1;
        effects.push(Effect::Answer(ticket, answer));
    }
}

/// A round of advances for a voter that has `applied` the log this far. Guards make it a third
/// larger, so they go only to a voter that may lack a claim.
fn with_guards<T>(
    round: &Round,
    owners: &[OwnerRequest<T>],
    applied: u64,
    state_machine: &StateMachine,
) -> Round {
    let claimed_by = state_machine.last_ballot_index();
    match &round.question {
        Question::Store(advances) if applied < claimed_by => {
            let guards = owners.iter().map(|it| Guards::of(&it.request.caller)).collect();
            let question =
                Question::StoreGuarded { advances: advances.clone(), guards, claimed_by };
            Round { question, ..*round }
        }
        _ => round.clone(),
    }
}

fn as_it_is<W>(_: MemberId, round: &Round, _: &[W]) -> Round {
    round.clone()
}

/// The planted bugs of reading the head with no round, and of refusing a claim for a tip that the
/// log has not seen.
fn is_wrongly_answered_at_once(request: &Request, tips: &Tips) -> bool {
    match request.command {
        Command::Head => Bug::HeadWithoutRound.is_planted(),
        Command::Claim { digest, .. } if Bug::ClaimRefusedOutsideLog.is_planted() => {
            tips.get(request.caller.volume).is_some_and(|tip| tip.digest != digest)
        }
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::State;
    use std::sync::Arc;

    #[test]
    fn guards_go_only_to_a_voter_that_lags() {
        let is_guarded = |applied| {
            let mut state = State::blank_at(crate::LEVEL);
            state.index = 10;
            let round = Round { number: 1, settled: 0, question: Question::Store(Arc::default()) };
            with_guards::<()>(&round, &[], applied, &StateMachine::new(state)) != round
        };
        assert!(is_guarded(9) && !is_guarded(10));
    }
}
