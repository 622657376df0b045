//! A node that holds the cell's secret: a learner, a voter or the leader.

mod admin;
mod serving;

pub(crate) use admin::Petition;

use crate::cell::Cell;
use crate::consensus::{Consensus, Retention, TICK};
use crate::courier::Courier;
use crate::message::Message;
use crate::output::Output;
use crate::petitions::Petitions;
use crate::presence::{Presence, Pulse};
use crate::quorum::{Coordinator, Effect, Tips, Vote};
use crate::state::{Body, Ledger, State};
use crate::steward::{Step, Steward};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tallyguard_protocol::ids::{Hash, MemberId};
use tallyguard_protocol::parcel::Notice;
use tallyguard_protocol::planted::Bug;

pub(crate) struct Member<T> {
    me: MemberId,
    badge: Hash,
    /// The index of its latest admission. An evicted learner may be admitted again.
    pub admitted: u64,
    pub cell: Cell,
    pub consensus: Consensus,
    ledger: Ledger,
    tips: Tips,
    /// Each with the mark that it waits for, and its coordinator.
    unsynced_votes: VecDeque<(u64, Duration, MemberId, Vote)>,
    pub coordinator: Coordinator<T>,
    effects: Vec<Effect<T>>,
    serves: bool,
    /// The leader, term and rules index that the coordinator last saw.
    situation: (Option<MemberId>, u64, u64),
    /// The term and number of each voter's last submission that this node proposed.
    last_proposed: BTreeMap<MemberId, (u64, u64)>,
    petitions: Petitions,
    courier: Courier,
    next_tick: Duration,
    announced: bool,
    /// The serial of the key whose activation was last put out.
    shown_activation: Option<u32>,
    forgot_predecessors: bool,
    /// It takes no further part, and exits once its disk has everything.
    pub halted: bool,
    pub disk_has_failed: bool,
}

impl<T> Member<T> {
    /// `state` is blank for everyone but a cell's keeper: the rest get theirs from the leader.
    pub fn new(
        me: MemberId,
        cell: Cell,
        admitted: u64,
        state: State,
        now: Duration,
        out: &mut Vec<Output<T>>,
    ) -> Self {
        let mut consensus = Consensus::new(me, &state);
        if !state.is_blank() {
            consensus.write_checkpoint(&state, &Tips::default(), false, now, out);
        }
        Self {
            me,
            badge: cell.secret.badge(me),
            admitted,
            cell,
            consensus,
            ledger: Ledger::new(state),
            tips: Tips::default(),
            unsynced_votes: VecDeque::new(),
            coordinator: Coordinator::new(me),
            effects: Vec::new(),
            serves: false,
            situation: (None, 0, 0),
            last_proposed: BTreeMap::new(),
            petitions: Petitions::default(),
            courier: Courier::default(),
            next_tick: now,
            announced: false,
            shown_activation: None,
            forgot_predecessors: false,
            halted: false,
            disk_has_failed: false,
        }
    }

    pub fn state(&self) -> &State {
        self.ledger.state()
    }

    pub fn notice(&self) -> Notice {
        let term = Notice::term_of(self.cell.card().generation);
        Notice { greets: self.announced && !self.halted, serves: self.serves, term }
    }

    pub fn pulse(&self, now: Duration) -> Pulse {
        Pulse {
            badge: Some(self.badge),
            admitted: self.admitted,
            leader: self.consensus.leader(),
            applied: self.state().index,
            settled: self.consensus.settled(),
            syncing: !self.disk_has_failed && !self.consensus.disk_is_stalled(now) && !self.halted,
            cell_level: self.state().level,
            ..Pulse::default()
        }
    }

    /// Checks the sender's badge, and tells it if it has been admitted or replaced.
    pub fn hear_pulse(
        &mut self,
        from: MemberId,
        pulse: Pulse,
        presence: &mut Presence,
    ) -> Option<Message> {
        let contact = presence.hear(from, pulse)?;
        if !contact.is_insider && pulse.badge == Some(self.cell.secret.badge(from)) {
            contact.is_insider = true;
            self.consensus.met_member();
            self.coordinator.resend_now();
        }
        if pulse.leader.is_none() {
            self.consensus.forget_leader(from);
        }
        let state = self.ledger.state();
        match state.roster.members.get(&from) {
            _ if pulse.badge.is_none() && pulse.level < state.level => None,
            Some(holder) if pulse.badge.is_none() && state.floors.admit(&contact.peer) => {
                Some(Message::Admit { secret: self.cell.secret.clone(), index: holder.admitted })
            }
            None if contact.is_insider && pulse.admitted <= state.index => presence
                .swap_is_complete(&state.roster)
                .then_some(Message::Dismiss { admitted: pulse.admitted }),
            _ => None,
        }
    }

    pub fn poll(
        &mut self,
        now: Duration,
        presence: &mut Presence,
        retention: Retention,
        out: &mut Vec<Output<T>>,
    ) {
        self.apply_committed(now, presence, out);
        self.petitions.abandon_unless(self.consensus.leads().then(|| self.consensus.term()), out);
        if !self.announced && !self.state().is_blank() {
            self.announced = true;
            out.push(Output::Admitted(self.cell.secret.clone()));
        }
        if let Some(activation) = self.ledger.state().activation()
            && self.shown_activation < Some(activation.signer_serial())
        {
            self.shown_activation = Some(activation.signer_serial());
            out.push(Output::Activated(Box::new(activation.clone())));
        }
        if now >= self.next_tick {
            self.next_tick = (self.next_tick + TICK).max(now);
            self.consensus.tick();
            self.do_chores(now, presence, out);
            self.review_service(presence);
            // The leader goes first, so that the others mostly find their tips folded.
            let idle = retention.idle_tip * if self.consensus.leads() { 1 } else { 2 };
            self.coordinator.sweep(&self.ledger, &mut self.tips, now, idle);
            let is_linked = |member| presence.is_linked(member);
            self.consensus.trim(self.ledger.state(), &self.tips, retention, is_linked, out);
        }
        let roster = &self.ledger.state().roster;
        self.consensus.watch_leader(now, |consensus| {
            let could_win = |&&voter: &&MemberId| {
                presence.is_linked(voter) && Some(voter) != consensus.last_leader()
            };
            roster.voters.range(..self.me).filter(could_win).count() as u32
        });
        let is_active = self.state().is_active() || Bug::ExportBeforeActivation.is_planted();
        if self.consensus.leads() && is_active {
            self.courier.ship(self.ledger.state(), &self.cell, now, out);
        }
        self.serve(now, out);
        self.apply_committed(now, presence, out);
    }

    /// When [`Self::poll`] next has something to do without new input.
    pub fn next_wake(&self) -> Duration {
        let others = [self.coordinator.next_round(), self.consensus.next_campaign()];
        others.into_iter().flatten().fold(self.next_tick, Duration::min)
    }

    pub fn is_gathering(&self) -> bool {
        self.coordinator.next_round().is_some()
    }

    fn apply_committed(&mut self, now: Duration, presence: &Presence, out: &mut Vec<Output<T>>) {
        self.consensus.flush(&mut self.ledger, &self.tips, now, out);
        while let Some(entry) = self.consensus.next_committed() {
            let body = entry.body().expect("entries are checked when they arrive");
            if let Body::Change(change) = &body {
                self.consensus.change_members(change, &self.ledger.state().roster);
                self.consensus.write_settlement(entry.index, now, out);
            }
            let outcome = self.ledger.apply(&entry, &body);
            let events = self.ledger.take_new_events();
            if !events.is_empty() {
                let reported_here = matches!(&body, Body::Submission(it) if it.member == self.me);
                out.push(Output::Events { events, reported_here });
            }
            self.petitions.applied(&entry, outcome, self.ledger.state(), &self.cell, presence, out);
            self.consensus.flush(&mut self.ledger, &self.tips, now, out);
        }
        if let Some(mine) = self.state().roster.members.get(&self.me) {
            self.admitted = self.admitted.max(mine.admitted);
        }
    }

    fn do_chores(&mut self, now: Duration, presence: &mut Presence, out: &mut Vec<Output<T>>) {
        let state = self.ledger.state();
        presence.review(now, self.pulse(now), &state.roster);
        if !self.forgot_predecessors && self.has_succeeded_them(presence) {
            self.forgot_predecessors = true;
            out.push(Output::ForgetPredecessors);
        }
        if self.consensus.leads() && !presence.hears_majority(&state.roster) {
            // Our heartbeats may still get out, and would keep the others from electing anyone.
            self.consensus.step_down();
        }
        if self.consensus.leads() {
            match (Steward { me: self.me, state, presence, consensus: &self.consensus }).next_step()
            {
                Some(Step::Change(change)) => self.consensus.propose_change(change, &state.roster),
                Some(Step::RaiseLevel(level)) => self.consensus.propose_level(level),
                Some(Step::HandOver(heir)) => self.consensus.hand_over(heir),
                None => {}
            }
        }
    }

    /// Whether this identity has been activated, and our log now stands for our seat.
    fn has_succeeded_them(&self, presence: &Presence) -> bool {
        let roster = &self.state().roster;
        let Some(mine) = roster.members.get(&self.me) else { return false };
        (self.state().is_active() || Bug::ForgetBeforeActivation.is_planted())
            && self.consensus.settled() >= roster.changed
            && roster.members.values().all(|other| other.seat != mine.seat || other == mine)
            && presence.swap_is_complete(roster)
    }

    /// Stops taking part, and writes out memory for a recovery to read.
    pub fn halt(&mut self, now: Duration, presence: &Presence, out: &mut Vec<Output<T>>) {
        self.apply_committed(now, presence, out);
        self.petitions.abandon_unless(None, out);
        if !std::mem::replace(&mut self.halted, true) {
            self.write_checkpoint(now, out);
        }
        self.review_service(presence);
        self.carry_out_effects(now, out);
    }

    /// Writes all that this member holds, in a record that stands for every earlier one.
    pub fn write_checkpoint(&mut self, now: Duration, out: &mut Vec<Output<T>>) {
        if !self.state().is_blank() {
            self.consensus.write_checkpoint(self.ledger.state(), &self.tips, self.halted, now, out);
        }
    }
}
