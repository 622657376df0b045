//! What this voter asks the leader to put in the log: programs' commands, and its own tips.
//!
//! One submission is on its way at a time, and is sent again until the applied state shows it. So
//! nothing depends on who leads, and a new leader has nothing to pick up.

use super::Tips;
use super::drain::Drain;
use super::effect::Waiter;
use crate::round_trip::{RoundTrip, Timeout};
use crate::state::{State, StateMachine, Submission, SubmissionProgress, Tip};
use std::sync::Arc;
use std::time::Duration;
use tallyguard_protocol::event::Event;
use tallyguard_protocol::ids::{MemberId, VolumeId};
use tallyguard_protocol::planted::{Bug, Size};

/// Bounds on one submission, so that applying it holds up no round for long.
const MAX_ITEMS: Size = Size { usual: 1024, shrunk: 2 };
/// Most reads add no item, and cost only their answers. A takeover brings dozens of them.
const MAX_WAITERS: Size = Size { usual: 4096, shrunk: 4 };
const MAX_FROZEN: Size = Size { usual: 2048, shrunk: 1 };
/// The first repeat goes through the other voters too, so it comes soon.
const FIRST_RESEND: Timeout = Timeout { millis: 20, round_trips: 2 };
const RESEND: Timeout = Timeout { millis: 50, round_trips: 2 };
/// How often the waiters behind a late submission are looked through, and longer for each of them.
const REVIEW_PERIOD: Duration = Duration::from_millis(4);
const REVIEW_PERIOD_PER_WAITER: Duration = Duration::from_micros(2);
/// The search for idle tips is slow on purpose: prompt folding would load the leader with writes.
const SWEEP_PERIOD: Duration = Duration::from_millis(50);
const SWEEP_PARTS: usize = 2;

#[derive(Debug, Clone)]
struct SubmissionInFlight<T> {
    submission: Arc<Submission>,
    waiters: Vec<Waiter<T>>,
    is_sent: bool,
    resend_at: Duration,
    review_at: Duration,
}

#[derive(Debug, Clone)]
pub(super) struct Submitter<T> {
    me: MemberId,
    /// Each waits for an entry that comes after it, and that folds its tip if it has one.
    queue: Vec<(Waiter<T>, Option<Tip>)>,
    in_flight: Option<SubmissionInFlight<T>>,
    pub last_number: u64,
    /// The number of a submission that must go even if it is empty, until it has been applied.
    pub own_entry: Option<u64>,
    drain: Option<Drain>,
    idle_tips: Vec<(VolumeId, Tip)>,
    /// Each comes of a waiter that an earlier submission held, which bounds their number.
    events: Vec<Event>,
    /// The next submission goes even if it is empty.
    must_probe: bool,
    swept_parts: usize,
    next_sweep: Duration,
    pub round_trip: RoundTrip,
}

impl<T> Submitter<T> {
    pub fn new(me: MemberId) -> Self {
        Self {
            me,
            queue: Vec::new(),
            in_flight: None,
            last_number: 0,
            own_entry: None,
            drain: None,
            idle_tips: Vec::new(),
            events: Vec::new(),
            must_probe: false,
            swept_parts: 0,
            next_sweep: Duration::ZERO,
            round_trip: RoundTrip::default(),
        }
    }

    pub fn push(&mut self, waiter: Waiter<T>, tip: Option<Tip>) {
        self.queue.push((waiter, tip));
    }

    /// Has the next submission carry `event`, unless it is on record.
    pub fn report(&mut self, event: Option<Event>, state: &State) {
        self.events.extend(event.filter(|event| !state.events.contains(event)));
    }

    /// Gives the leader something to commit, unless it has something of ours already.
    pub fn probe(&mut self) {
        self.must_probe = self.in_flight.is_none();
    }

    /// Those whose entry `state` has applied. It was proposed after each of them had arrived.
    pub fn take_applied(&mut self, state: &State) -> Vec<Waiter<T>> {
        let applied = state.progress_of(self.me).submitted;
        self.own_entry.take_if(|number| *number <= applied);
        let done = self.in_flight.take_if(|flight| flight.submission.progress.submitted <= applied);
        done.map(|flight| flight.waiters).unwrap_or_default()
    }

    /// What to send to the leader now, if anything.
    pub fn next(
        &mut self,
        state_machine: &StateMachine,
        tips: &Tips,
        now: Duration,
    ) -> Option<Arc<Submission>> {
        self.review_drain(state_machine.state(), tips);
        if self.in_flight.is_none() {
            self.in_flight = self.compose(state_machine, tips, now);
        }
        let flight = self.in_flight.as_mut().filter(|flight| now >= flight.resend_at)?;
        let is_repeat = std::mem::replace(&mut flight.is_sent, true);
        flight.resend_at = now + if is_repeat { RESEND } else { FIRST_RESEND }.at(self.round_trip);
        flight.review_at = flight.review_at.max(now + REVIEW_PERIOD);
        Some(flight.submission.clone())
    }

    /// Now and then while a submission is on its way, gives back the waiters that need no entry.
    pub fn withdraw_if_late(
        &mut self,
        needs_no_entry: impl Fn(&Waiter<T>) -> bool,
        now: Duration,
    ) -> Vec<Waiter<T>> {
        let Some(flight) = self.in_flight.as_mut().filter(|flight| now >= flight.review_at) else {
            return Vec::new();
        };
        let waiting = (flight.waiters.len() + self.queue.len()) as u32;
        flight.review_at = now + REVIEW_PERIOD + REVIEW_PERIOD_PER_WAITER * waiting;
        let queued = self.queue.extract_if(.., |(waiter, _)| needs_no_entry(waiter));
        let in_flight = flight.waiters.extract_if(.., |waiter| needs_no_entry(waiter));
        in_flight.chain(queued.map(|(waiter, _)| waiter)).collect()
    }

    /// There is a new leader, or a new link to the old one.
    pub fn resend_now(&mut self) {
        if let Some(flight) = &mut self.in_flight {
            flight.resend_at = Duration::ZERO;
        }
    }

    /// Looks at a few tips. Those that have not risen for `idle` go into the next submission.
    pub fn sweep(
        &mut self,
        state_machine: &StateMachine,
        tips: &mut Tips,
        now: Duration,
        idle: Duration,
    ) {
        if now < self.next_sweep
            || self.in_flight.is_some()
            || !self.idle_tips.is_empty()
            || tips.is_busy()
        {
            return;
        }
        self.next_sweep = now + SWEEP_PERIOD;
        for _ in 0..SWEEP_PARTS.min(tips.parts()) {
            self.swept_parts += 1;
            let part = self.staggered(self.swept_parts, tips);
            self.idle_tips.extend(tips.sweep(part, state_machine, now, idle));
        }
    }

    /// The submission stays on its way, since it may hold tips that the cell is waiting for.
    pub fn abandon(&mut self) -> impl Iterator<Item = Waiter<T>> {
        let in_flight = self.in_flight.iter_mut().flat_map(|flight| flight.waiters.drain(..));
        in_flight.chain(self.queue.drain(..).map(|(waiter, _)| waiter))
    }

    fn review_drain(&mut self, state: &State, tips: &Tips) {
        let is_owed =
            state.rules.is_draining() && state.progress_of(self.me).drained < state.rules.index;
        if let Some(drain) = self.drain.as_mut().filter(|_| Bug::DrainOutlivesItsRules.is_planted())
        {
            drain.rules_index = state.rules.index;
        }
        self.drain.take_if(|drain| !is_owed || drain.rules_index != state.rules.index);
        if is_owed && self.in_flight.is_none() {
            self.drain.get_or_insert_with(|| Drain::new(self.me, state, tips));
        }
    }

    fn compose(
        &mut self,
        state_machine: &StateMachine,
        tips: &Tips,
        now: Duration,
    ) -> Option<SubmissionInFlight<T>> {
        let state = state_machine.state();
        let before = state.progress_of(self.me);
        let drain_is_due = self.drain.as_ref().is_some_and(|drain| drain.is_due(now));
        let owes_tips = state.freezes.after(before.reported).next().is_some();
        let is_idle = self.queue.is_empty() && self.idle_tips.is_empty() && self.events.is_empty();
        self.must_probe |= self.own_entry.is_some();
        if !std::mem::take(&mut self.must_probe) && is_idle && !owes_tips && !drain_is_due {
            return None;
        }
        self.last_number += 1;
        let mut submission = Submission {
            member: self.me,
            progress: SubmissionProgress { submitted: self.last_number, ..before },
            tips: std::mem::take(&mut self.idle_tips),
            operations: Vec::new(),
            events: std::mem::take(&mut self.events),
        };
        let (mut taken, mut items) = (0, 0);
        for (waiter, tip) in self.queue.iter().take(MAX_WAITERS.get()) {
            let tip = tip.filter(|&tip| !state_machine.is_past(waiter.volume(), tip));
            let (operation, alarm) = (waiter.operation(), waiter.alarm());
            items += usize::from(tip.is_some() || operation.is_some() || alarm.is_some());
            if items > MAX_ITEMS.get() {
                break;
            }
            submission.tips.extend(tip.map(|tip| (waiter.volume(), tip)));
            submission.operations.extend(operation);
            submission.events.extend(alarm.filter(|it| !state.events.contains(it)));
            taken += 1;
        }
        let waiters = self.queue.drain(..taken).map(|(waiter, _)| waiter).collect();
        report_frozen(&mut submission, state, tips);
        if drain_is_due {
            self.drain =
                self.drain.take().and_then(|it| it.step(&mut submission, state_machine, tips, now));
        }
        Some(SubmissionInFlight {
            submission: Arc::new(submission),
            waiters,
            is_sent: false,
            resend_at: Duration::ZERO,
            review_at: Duration::ZERO,
        })
    }

    /// Voters hold much the same tips. Each starts at a different part, and so finds most of them
    /// already folded by the others.
    fn staggered(&self, count: usize, tips: &Tips) -> usize {
        (usize::from(u16::from_le_bytes([self.me.0[0], self.me.0[1]])) + count) % tips.parts()
    }
}

/// Adds this voter's tips for the oldest freezes that it has not yet reported on.
fn report_frozen(submission: &mut Submission, state: &State, tips: &Tips) {
    let unreported = state.freezes.after(submission.progress.reported);
    for (looked_up, (index, volume)) in unreported.enumerate() {
        // A report covers all that one entry froze, or none of it.
        let may_end =
            index != submission.progress.reported || Bug::ReportEndsWithinAnEntry.is_planted();
        if looked_up >= MAX_FROZEN.get() && may_end {
            break;
        }
        submission.tips.extend(tips.get(volume).map(|tip| (volume, tip)));
        submission.progress.reported = index;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::Ballot;
    use tallyguard_protocol::ids::{Digest, Hash};

    #[test]
    fn only_the_waiters_that_add_to_a_submission_fill_it() {
        let share_an_entry = |tip| {
            let state_machine = StateMachine::new(State::blank_at(crate::LEVEL));
            let mut submitter = Submitter::<()>::new(MemberId(Default::default()));
            for ticket in 0..5000 {
                let (volume, nonce) = (VolumeId(Default::default()), Hash([0; 32]));
                submitter.push(Waiter::Inspector { volume, nonce, ticket }, tip);
            }
            let flight = submitter.compose(&state_machine, &Tips::default(), Duration::ZERO);
            flight.map(|it| (it.waiters.len(), it.submission.tips.len(), submitter.queue.len()))
        };
        assert_eq!(share_an_entry(None), Some((4096, 0, 904)));
        let ballot = Ballot { moves: 0, epoch: 1 };
        let unfolded = Tip { ballot, counter: 2, digest: Digest::EMPTY };
        assert_eq!(share_an_entry(Some(unfolded)), Some((1024, 1024, 3976)));
    }
}
