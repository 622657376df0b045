//! A node that holds the cell's secret: a learner, a voter or the leader.

mod admin;
mod ballots;
mod last_batch;
mod order_turns;
mod peer_help;
mod proposals;
mod resuming;
mod serving;
mod touch;
mod voter_stops;

pub(crate) use admin::AdminProposal;

use crate::admin_proposals::AdminProposals;
use crate::catch_up::CatchUp;
use crate::cell::CellIdentity;
use crate::consensus::{Consensus, Hearing, Retention, TICK};
use crate::disk_trial::DiskTrial;
use crate::failing_voters::FailingVoters;
use crate::failure_detector::{FailureDetector, HEARTBEAT, Heartbeat};
use crate::leader_watch::LeaderWatch;
use crate::links::Links;
use crate::message::Message;
use crate::migration_scheduler::MigrationScheduler;
use crate::newcomers::{Newcomers, Opinion};
use crate::output::Output;
use crate::parking::KnownRules;
use crate::quorum::Tips;
use crate::reconciler::{ReconcileStep, Reconciler};
use crate::round_trip::RoundTrip;
use crate::slow_disks::SlowDisks;
use crate::state::{Body, Entry, Holder, Peer, State, StateMachine};
use crate::sync_probe::SyncProbe;
use crate::unwritten_founders::UnwrittenFounders;
use crate::write_path::WritePath;
use last_batch::LastBatch;
use order_turns::OrderTurns;
use proposals::Proposals;
use std::time::Duration;
use tallyguard_protocol::envelope::RoutingHint;
use tallyguard_protocol::ids::{Hash, MemberId};
use tallyguard_protocol::planted::{Bug, Size};

/// The bytes of entries that are applied in one go, which takes a few milliseconds. Megabytes can
/// be committed at once, and rounds and heartbeats must not wait for them all.
const APPLY_STEP: Size = Size { usual: 64 << 10, shrunk: 1 };
/// A leader that has heard no majority for this long makes way. Its followers, if they hear each
/// other, replace it much sooner.
const DEAF: Duration = Duration::from_secs(1);

pub(crate) struct Member<T> {
    me: MemberId,
    membership_proof: Hash,
    /// The index of its latest admission. An evicted learner may be admitted again.
    pub admitted: u64,
    pub cell: CellIdentity,
    pub consensus: Consensus,
    state_machine: StateMachine,
    pub write_path: WritePath<T>,
    serves: bool,
    touch: touch::Touch,
    ballots: ballots::Ballots,
    proposals: Proposals,
    /// The number of the last submission of our own that we have sent.
    last_submitted: u64,
    pub links: Links,
    pub round_trip: RoundTrip,
    catch_up: CatchUp,
    /// The last entry that the other voters were told that we have applied.
    told_applied: u64,
    /// The roll call that it began on waking from a pause, until it has caught up.
    pub roll_call_after_pause: Option<u64>,
    is_returning: bool,
    voters_up: usize,
    pub leader_watch: LeaderWatch,
    watched_term: u64,
    /// The term whose leader this member would replace.
    pub doubted_term: Option<u64>,
    slow_disks: SlowDisks,
    failing_voters: FailingVoters,
    change_due_since: Option<Duration>,
    sync_probe: SyncProbe,
    disk_trial: Option<DiskTrial>,
    pub unwritten_founders: UnwrittenFounders,
    /// What it made of newcomers and of the other voters at the last tick.
    opinions: Vec<Opinion>,
    admin_proposals: AdminProposals,
    pub order_turns: OrderTurns,
    voter_stops: Vec<voter_stops::VoterStop>,
    migration_scheduler: MigrationScheduler,
    pub last_batch: LastBatch,
    next_tick: Duration,
    announced: bool,
    /// The serial of the key whose activation was last put out.
    shown_activation: Option<u32>,
    pub forgot_predecessors: bool,
    /// It takes no further part, and exits once its disk has everything.
    pub halted: bool,
    pub disk_has_failed: bool,
}

impl<T> Member<T> {
    /// `state` is blank for everyone but a cell's bootstrap node: the rest get theirs from the
    /// leader.
    pub fn new(
        me: MemberId,
        cell: CellIdentity,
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
            membership_proof: cell.secret.membership_proof(me),
            admitted,
            unwritten_founders: UnwrittenFounders::new(&cell.charter, me),
            cell,
            consensus,
            state_machine: StateMachine::logged(state),
            write_path: WritePath::new(me),
            serves: false,
            touch: Default::default(),
            ballots: Default::default(),
            proposals: Proposals::default(),
            last_submitted: 0,
            links: Links::default(),
            round_trip: RoundTrip::default(),
            catch_up: CatchUp::default(),
            told_applied: 0,
            roll_call_after_pause: None,
            is_returning: false,
            voters_up: 0,
            leader_watch: LeaderWatch::default(),
            watched_term: 0,
            doubted_term: None,
            slow_disks: SlowDisks::default(),
            failing_voters: FailingVoters::default(),
            change_due_since: None,
            sync_probe: SyncProbe::default(),
            disk_trial: None,
            opinions: Vec::new(),
            admin_proposals: AdminProposals::default(),
            order_turns: OrderTurns::default(),
            voter_stops: Vec::new(),
            migration_scheduler: MigrationScheduler::default(),
            last_batch: LastBatch::default(),
            next_tick: now,
            announced: false,
            shown_activation: None,
            forgot_predecessors: false,
            halted: false,
            disk_has_failed: false,
        }
    }

    pub fn state(&self) -> &State {
        self.state_machine.state()
    }

    pub fn hint(&self) -> RoutingHint {
        let drained = if self.state_machine.is_drained() { RoutingHint::DRAINED } else { 0 };
        let term = RoutingHint::term_of(self.cell.certificate().generation) | drained;
        RoutingHint { answers_hellos: self.announced && !self.halted, serves: self.serves, term }
    }

    pub fn heartbeat(&self, now: Duration) -> Heartbeat {
        // A learner looks unready until it has adopted its keeper, or a stop could end a new voter.
        let is_adopting = self.write_path.coordinator.awaits_own_entry()
            && !self.state().membership.votes(self.me);
        Heartbeat {
            membership_proof: Some(self.membership_proof),
            admitted: self.admitted,
            leader: self.consensus.leader(),
            applied: self.state().index,
            settled: if is_adopting { 0 } else { self.consensus.settled() },
            syncing: !self.disk_has_failed && !self.consensus.disk_is_stalled(now) && !self.halted,
            cell_level: self.state().level,
            ..Heartbeat::default()
        }
    }

    /// Checks the sender's membership proof, and tells it if it has been admitted or replaced.
    pub fn hear_heartbeat(
        &mut self,
        from: MemberId,
        heartbeat: Heartbeat,
        rules: &KnownRules,
        failure_detector: &mut FailureDetector,
    ) -> Option<Message> {
        let contact = failure_detector.hear(from, heartbeat)?;
        if !contact.is_insider
            && heartbeat.membership_proof == Some(self.cell.secret.membership_proof(from))
        {
            contact.is_insider = true;
            self.consensus.met_member(from);
            self.write_path.coordinator.resend_now();
        }
        if contact.is_insider {
            self.write_path.coordinator.note_applied(from, heartbeat.applied, &self.state_machine);
        }
        if heartbeat.leader.is_none() {
            self.consensus.hear_leaderless(from);
        }
        let state = self.state_machine.state();
        match state.membership.members.get(&from) {
            _ if heartbeat.membership_proof.is_none() && heartbeat.level < state.level => None,
            Some(holder)
                if heartbeat.membership_proof.is_none()
                    && (!self.is_catching_up() || rules.await_founder(&contact.peer))
                    && holder.peer == contact.peer
                    && state.floors.admit(&contact.peer) =>
            {
                Some(Message::Admit { secret: self.cell.secret.clone(), index: holder.admitted })
            }
            None if contact.is_insider && heartbeat.admitted <= state.index => failure_detector
                .voter_change_is_settled(&state.membership)
                .then_some(Message::Dismiss { admitted: heartbeat.admitted }),
            _ => None,
        }
    }

    pub fn poll(
        &mut self,
        now: Duration,
        failure_detector: &mut FailureDetector,
        retention: Retention,
        out: &mut Vec<Output<T>>,
    ) {
        let first_output = out.len();
        self.review_voter_stops(now, failure_detector, out);
        self.apply_committed(APPLY_STEP.get(), |_| true, now, failure_detector, out);
        self.admin_proposals
            .abandon_unless(self.consensus.leads().then(|| self.consensus.term()), out);
        if !self.announced && !self.state().is_blank() && !self.is_catching_up() {
            self.announced = true;
            out.push(Output::Admitted(self.cell.secret.clone()));
        }
        if let Some(activation) = self.state_machine.state().activation()
            && self.announced
            && self.shown_activation < Some(activation.signer_serial())
        {
            self.shown_activation = Some(activation.signer_serial());
            // Release 0.3 may have stored a padded copy, which would fit no welcome.
            let mut activation = Box::new(activation.clone());
            activation.trim(self.cell.authority());
            out.push(Output::Activated(activation));
        }
        if now >= self.next_tick {
            self.next_tick = (self.next_tick + TICK).max(now);
            let leader = self.consensus.leader();
            let others_are_heard = self.state().membership.has_majority(|voter| {
                Some(voter) != leader && failure_detector.has_heard(voter, 2 * HEARTBEAT)
            });
            let hearing = self.hearing(failure_detector);
            self.consensus.tick(others_are_heard && !self.leader_watch.is_busy(), hearing);
            self.review_links_and_leader(now, failure_detector);
            self.review_ballots(now);
            self.review_snapshot_source(failure_detector, out);
            self.do_chores(now, failure_detector, out);
            self.review_return(failure_detector, out);
            self.review_service(now, failure_detector);
            self.review_duty(now, out);
            // The leader goes first, so that the others mostly find their tips folded.
            let idle = retention.idle_tip * if self.consensus.leads() { 1 } else { 2 };
            self.write_path.coordinator.sweep(
                &self.state_machine,
                &mut self.write_path.tips,
                now,
                idle,
            );
            self.consensus.trim(
                &mut self.state_machine,
                &self.write_path.tips,
                retention,
                failure_detector,
                out,
            );
        }
        self.consensus.note_leader(now);
        self.count_doubts(now);
        let membership = &self.state_machine.state().membership;
        self.consensus.campaign_if_due(now, |consensus| {
            let could_win = |&&voter: &&MemberId| {
                failure_detector.is_linked(voter)
                    && consensus.last_leader().is_none_or(|(leader, _)| leader != voter)
                    && !self.links.is_poor(voter)
            };
            // A winner whose disk has stalled would only hand the lead on.
            let place = |voter| (!failure_detector.last_said_it_syncs(voter), voter);
            let earlier = membership.voters.iter().filter(|&&it| place(it) < place(self.me));
            earlier.filter(could_win).count() as u32
        });
        let is_active = self.state().is_active() || Bug::ExportBeforeActivation.is_planted();
        if is_active && self.state().membership.votes(self.me) {
            self.migration_scheduler.send_migration(
                self.state_machine.state(),
                &self.cell,
                self.consensus.leads(),
                now,
                out,
            );
        }
        self.serve(now, out);
        // The acks above were decided by the present voters, so they leave before those change.
        self.apply_committed(
            APPLY_STEP.get(),
            |entry| !entry.changes_members,
            now,
            failure_detector,
            out,
        );
        self.compare_progress(now, failure_detector, out);
        self.consensus.write_overdue_marks(now, out);
        self.send_ballots_round(first_output, now, failure_detector, out);
    }

    pub fn hear_mark(&mut self, from: MemberId, mark: u64, now: Duration) {
        self.consensus.marks.hear(from, mark, self.state_machine.state(), now);
    }

    fn hearing(&self, failure_detector: &FailureDetector) -> Hearing {
        let membership = &self.state().membership;
        let is_heard = |member| failure_detector.has_heard(member, 2 * HEARTBEAT);
        let is_awaited = |leader: &Holder| {
            let Peer { member, machine, .. } = leader.peer;
            match is_heard(member) {
                true if member == self.me => !membership.has_majority(is_heard),
                true => {
                    self.consensus.leader().is_none()
                        || self.links.is_poor(member)
                        || !self.links.has_lately_heard_us(member)
                }
                // If another node of its machine is linked, it has restarted.
                false => {
                    failure_detector.peers().all(|it| it.machine != machine || it.member == member)
                }
            }
        };
        let leader = self.consensus.last_leader().and_then(|(it, _)| membership.members.get(&it));
        Hearing {
            any_voter: self.other_voters().any(is_heard),
            awaits_leader: leader.is_some_and(is_awaited),
        }
    }

    /// When [`Self::poll`] next has something to do without new input.
    pub fn next_wake(&self) -> Duration {
        if self.consensus.has_unapplied() {
            return Duration::ZERO;
        }
        let others = [
            self.write_path.coordinator.next_wake(),
            self.consensus.next_campaign(),
            self.catch_up.next_wake(),
            self.proposals.due(),
        ];
        others.into_iter().flatten().fold(self.next_tick, Duration::min)
    }

    /// Stops once the entries that it has applied weigh `budget`, or at one that is not `due`.
    fn apply_committed(
        &mut self,
        mut budget: usize,
        due: fn(&Entry) -> bool,
        now: Duration,
        failure_detector: &FailureDetector,
        out: &mut Vec<Output<T>>,
    ) {
        self.proposals.propose_if_due(&mut self.consensus, self.state_machine.state(), now);
        self.consensus.flush(&mut self.state_machine, &self.write_path.tips, now, out);
        while budget > 0
            && let Some(entry) = self.consensus.next_committed(due)
        {
            budget = budget.saturating_sub(entry.weight());
            self.leader_watch.applied(entry.weight());
            self.consensus.snapshot_source.note_bytes(entry.weight());
            let body = entry.body().expect("entries are checked when they arrive");
            if let Body::Change(change) = &body {
                self.consensus.change_members(change, &self.state_machine.state().membership);
                self.consensus.write_settlement(entry.index, now, out);
            }
            let (volumes, next_order) = (self.state().volumes(), self.state().next_order());
            let outcome = self.state_machine.apply(&entry, &body);
            if let Body::Order(vetted) = &body {
                self.order_turns.applied(
                    &vetted.signed,
                    next_order,
                    self.state_machine.state(),
                    now,
                );
            }
            if matches!(body, Body::Import(_)) && self.state().volumes() > volumes {
                self.leader_watch.imported_records();
            }
            let events = self.state_machine.take_new_events();
            if !events.is_empty() {
                let reported_here = matches!(&body, Body::Submission(it) if it.member == self.me);
                out.push(Output::Events { events, reported_here });
            }
            self.admin_proposals.applied(
                &entry,
                outcome,
                self.state_machine.state(),
                &self.cell,
                failure_detector,
                out,
            );
            self.consensus.flush(&mut self.state_machine, &self.write_path.tips, now, out);
        }
        if let Some(mine) = self.state().membership.members.get(&self.me) {
            self.admitted = self.admitted.max(mine.admitted);
        }
    }

    fn do_chores(
        &mut self,
        now: Duration,
        failure_detector: &mut FailureDetector,
        out: &mut Vec<Output<T>>,
    ) {
        let state = self.state_machine.state();
        failure_detector.review(now, self.heartbeat(now), &state.membership);
        failure_detector.cut_links = self.links.lasting_blames().collect();
        let sync_time_of = |member| match member == self.me {
            true => self.consensus.slow_sync_time().unwrap_or_default(),
            false => self.links.sync_time_of(member),
        };
        self.slow_disks.review(state, failure_detector, sync_time_of, now);
        failure_detector.slow_disks = self.slow_disks.slow();
        self.opinions = Newcomers { state, failure_detector }.opinions();
        self.failing_voters.review(state, failure_detector, &self.links);
        self.opinions.extend(self.failing_voters.opinions());
        self.unwritten_founders.review(state, failure_detector);
        if let Some(leader) = self.consensus.leader() {
            out.extend(self.unwritten_founders.word_for(leader, &self.links, failure_detector));
        }
        if !self.forgot_predecessors && self.has_succeeded_them(failure_detector) {
            self.forgot_predecessors = true;
            out.push(Output::ForgetPredecessors);
        }
        let hears_a_majority = failure_detector.silence_of_majority(&state.membership) < DEAF;
        self.consensus.note_majority(hears_a_majority || self.ballots.excuse_a_leader(now));
        if self.consensus.leads() {
            match (Reconciler {
                me: self.me,
                charter: &self.cell.charter,
                state,
                failure_detector,
                consensus: &self.consensus,
                links: &self.links,
                slow_disks: &self.slow_disks,
                opinions: &self.opinions,
                now,
                change_due_since: &mut self.change_due_since,
                sync_probe: &mut self.sync_probe,
                disk_trial: &mut self.disk_trial,
                unwritten_founders: &self.unwritten_founders,
            })
            .next_step()
            {
                Some(ReconcileStep::Change(change)) => {
                    self.consensus.propose_change(change, &state.membership)
                }
                Some(ReconcileStep::RaiseLevel(level)) => self.consensus.propose_level(level),
                Some(ReconcileStep::HandOver(transferee)) => self.consensus.hand_over(transferee),
                Some(ReconcileStep::TryDisks) => {
                    let index = self.consensus.propose(&Body::Empty);
                    self.disk_trial = Some(DiskTrial::new(self.consensus.term(), index));
                }
                Some(ReconcileStep::Probe) => {
                    let index = self.consensus.propose(&Body::Empty);
                    self.sync_probe.proposed(self.consensus.term(), index);
                }
                None if self.consensus.can_propose() && self.slow_disks.take_retiming() => {
                    self.consensus.propose(&Body::Empty);
                }
                None => {}
            }
        }
    }

    /// Whether this identity has been activated, and our log now stands for our seat.
    fn has_succeeded_them(&self, failure_detector: &FailureDetector) -> bool {
        let membership = &self.state().membership;
        let Some(mine) = membership.members.get(&self.me) else { return false };
        (self.state().is_active() || Bug::ForgetBeforeActivation.is_planted())
            && !self.is_catching_up()
            && self.consensus.settled() >= membership.changed
            && membership.members.values().all(|other| other.seat != mine.seat || other == mine)
            && failure_detector.voter_change_is_complete(membership)
    }

    /// Stops taking part, and writes out memory for a recovery to read.
    pub fn halt(
        &mut self,
        now: Duration,
        failure_detector: &FailureDetector,
        out: &mut Vec<Output<T>>,
    ) {
        self.apply_committed(usize::MAX, |_| true, now, failure_detector, out);
        self.admin_proposals.abandon_unless(None, out);
        if !std::mem::replace(&mut self.halted, true) {
            self.write_checkpoint(now, out);
        }
        self.review_voter_stops(now, failure_detector, out);
        self.review_service(now, failure_detector);
        self.carry_out_effects(now, out);
    }

    /// Writes all that this member holds, in a record that stands for every earlier one.
    pub fn write_checkpoint(&mut self, now: Duration, out: &mut Vec<Output<T>>) {
        if !self.state().is_blank() {
            self.consensus.write_checkpoint(
                self.state_machine.state(),
                &self.write_path.tips,
                self.halted,
                now,
                out,
            );
        }
    }
}
