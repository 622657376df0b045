//! What members do for each other when the leader, or a link to it, is slow or gone.
//!
//! Entries and snapshots come from any peer that has them, submissions go through any peer that
//! reaches the leader, and a majority replaces a leader that is slow for them all.

use super::Member;
use crate::disk_trial::UNEVEN_END;
use crate::failure_detector::{FailureDetector, HEARTBEAT};
use crate::links::LinkReport;
use crate::message::{CommittedEntries, Message};
use crate::newcomers::Opinion;
use crate::output::Output;
use crate::state::{Holder, Submission};
use std::sync::Arc;
use std::time::Duration;
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::planted::Bug;

impl<T> Member<T> {
    pub fn link_report(&self, to: MemberId, now: Duration) -> Option<LinkReport> {
        let is_heeded = self.consensus.leader() == Some(to) && self.takes_peer_help();
        let on_others = self.opinions.iter().copied().filter(|_| is_heeded);
        let own = self.consensus.slow_sync_time().map(Opinion::SyncsIn);
        let opinions = on_others.chain(own).collect();
        self.links.report_for(to, self.doubted_term, opinions, now).filter(|_| !self.halted)
    }

    pub fn receive_committed(&mut self, from: MemberId, committed: CommittedEntries) {
        let has_entries = !committed.entries.is_empty();
        let applied = committed.after + committed.entries.len() as u64;
        self.write_path.coordinator.note_applied(from, applied, &self.state_machine);
        if self.takes_peer_help()
            && !self.state().is_blank()
            && self.consensus.receive_committed(committed)
            && has_entries
        {
            self.catch_up.helped_by(from);
        }
    }

    pub fn send_committed(&mut self, to: MemberId, after: u64, now: Duration) -> Option<Message> {
        if self.catch_up.has_just_sent(to, after, now) {
            return None;
        }
        let committed = self.consensus.committed_after(after, self.state())?;
        self.catch_up.sent(to, committed.entries.last()?.index, now);
        Some(Message::Committed(committed))
    }

    pub fn send_snapshot(&mut self, to: MemberId, after: u64) {
        self.consensus.send_snapshot(to, after, self.state_machine.state());
    }

    /// Call once a tick. A blank member knows its peers only by their heartbeats.
    pub(super) fn review_snapshot_source(
        &mut self,
        failure_detector: &FailureDetector,
        out: &mut Vec<Output<T>>,
    ) {
        let is_free = self.is_free_to_fetch() && self.takes_peer_help();
        let peers = failure_detector.heard().filter(|(peer, it)| {
            failure_detector.is_insider(peer.member) && it.applied >= self.admitted
        });
        let peers = peers.map(|(peer, heartbeat)| (peer.member, heartbeat.applied));
        let is_prompt = |peer| is_free && failure_detector.has_heard(peer, 2 * HEARTBEAT);
        let after = self.consensus.committed();
        let source = &mut self.consensus.snapshot_source;
        source.note_silence(|peer| failure_detector.heartbeat(peer).is_none());
        let peer = source.tick(after, peers, is_prompt, self.round_trip);
        out.extend(peer.map(|peer| Message::WantSnapshot { after }.to(peer)));
    }

    fn takes_peer_help(&self) -> bool {
        !Bug::OnlyTheLeaderHelps.is_planted()
    }

    /// While we are the slow one, more would only add to our backlog.
    fn is_free_to_fetch(&self) -> bool {
        !self.consensus.has_unapplied() && !self.consensus.disk_is_backed_up()
    }

    /// Tells the other voters how far we have applied, and asks for what they have and we lack.
    pub(super) fn compare_progress(
        &mut self,
        now: Duration,
        failure_detector: &FailureDetector,
        out: &mut Vec<Output<T>>,
    ) {
        if self.state().is_blank() {
            return;
        }
        let (after, term) = (self.state().index, self.state().term);
        if std::mem::replace(&mut self.told_applied, after) != after {
            let notice = CommittedEntries { term, after, after_term: term, entries: Vec::new() };
            out.extend(self.other_voters().map(|to| Message::Committed(notice.clone()).to(to)));
        }
        let (after, may_ask) = (self.consensus.committed(), self.takes_peer_help());
        let applied =
            self.write_path.coordinator.applied_by_peers().iter().map(|(&peer, &at)| (peer, at));
        let heard =
            applied.filter(|&(peer, _)| may_ask && failure_detector.heartbeat(peer).is_some());
        let peer = self.catch_up.next_ask(after, heard, now);
        // A learner that the leader reaches is in no such hurry, and would get everything twice.
        let is_urgent = self.state().membership.votes(self.me)
            || (self.catch_up.is_stuck(now) && self.consensus.is_synced())
            || self.consensus.leader().is_none_or(|leader| self.links.is_poor(leader));
        if is_urgent && self.is_free_to_fetch() {
            out.extend(peer.map(|peer| Message::WantCommitted { after }.to(peer)));
        }
    }

    /// The last entry that a majority is known to have applied. No minority can keep it from us.
    pub(super) fn widely_applied(&self) -> u64 {
        if self.state().is_blank() {
            return u64::MAX;
        }
        self.state().membership.reached_by_majority(|voter| match voter == self.me {
            true => self.state().index,
            false => {
                self.write_path.coordinator.applied_by_peers().get(&voter).copied().unwrap_or(0)
            }
        })
    }

    /// Sends our own submission to the leader, and if it is late or will be, through the others too.
    pub(super) fn submit(
        &mut self,
        submission: Arc<Submission>,
        now: Duration,
        out: &mut Vec<Output<T>>,
    ) {
        let number = submission.progress.submitted;
        let is_repeat = std::mem::replace(&mut self.last_submitted, number) == number;
        let leader = self.consensus.leader();
        let is_late = is_repeat || leader.is_none_or(|leader| self.links.is_poor(leader));
        if is_late && self.takes_peer_help() {
            let others = self.other_voters().filter(|&voter| Some(voter) != leader);
            out.extend(others.map(|to| Message::LateSubmission(submission.clone()).to(to)));
            self.leader_watch.watch(submission, now);
            return self.pass_on_late_submissions(now, out);
        }
        self.send_to_leader(submission, Message::Submit, out);
    }

    pub(super) fn pass_on_late_submissions(&mut self, now: Duration, out: &mut Vec<Output<T>>) {
        for submission in self.leader_watch.due(self.state_machine.state(), now) {
            self.send_to_leader(submission, Message::LateSubmission, out);
        }
    }

    fn send_to_leader(
        &mut self,
        submission: Arc<Submission>,
        message: fn(Arc<Submission>) -> Message,
        out: &mut Vec<Output<T>>,
    ) {
        match self.consensus.leader() {
            Some(leader) if leader == self.me => self.propose_submission(submission),
            Some(leader) => out.push(message(submission).to(leader)),
            None => {}
        }
    }

    fn review_links(&mut self, now: Duration) {
        let membership = &self.state_machine.state().membership;
        self.links.review(self.me, membership, now);
        let leader = self.consensus.last_leader().map(|(leader, _)| leader);
        self.round_trip = self.links.round_trip_without(leader, membership);
        self.catch_up.round_trip = self.round_trip;
        self.leader_watch.round_trip = self.round_trip;
        self.consensus.note_round_trip(self.round_trip);
        self.write_path.coordinator.note_round_trip(self.round_trip);
    }

    /// Call once a tick.
    pub(super) fn review_links_and_leader(
        &mut self,
        now: Duration,
        failure_detector: &FailureDetector,
    ) {
        if !self.state().is_blank() {
            self.review_links(now);
        }
        let membership = &self.state_machine.state().membership;
        let judges = membership.votes(self.me)
            && self.consensus.leader().is_some_and(|leader| leader != self.me)
            && !self.consensus.has_unapplied()
            && !self.consensus.waits_out_a_stall();
        // The count stands still while the leader is not heard, or its host would reset a link to
        // start it afresh.
        if let Some(leader) = self.consensus.leader().filter(|_| judges)
            && let Some(heard) = failure_detector.heartbeat(leader)
        {
            // A change of members is slow to settle without the leader's disk. Its own clock may
            // not show yet that the disk has stalled.
            let holds_up_changes = self.leader_watch.has_settled_no_more(heard.settled)
                && heard.settled < membership.changed
                && membership.changed <= self.consensus.settled();
            let has_stalled = !heard.syncing
                && failure_detector.own_heartbeat().syncing
                && self.consensus.longest_wait_for_disk(now) < UNEVEN_END;
            let has_left = !membership.voters.contains(&leader);
            self.leader_watch.note_handover(holds_up_changes || has_stalled || has_left);
        }
        let won_a_round = self.write_path.coordinator.take_finished_trial() && judges;
        if self.leader_watch.tick(won_a_round, now) && judges {
            self.write_path.coordinator.start_trial();
        }
        if self.leader_watch.is_probe_due(judges && self.is_owed_an_entry()) {
            self.write_path.coordinator.probe();
        }
    }

    /// Whether we wait for an entry that no submission stands for.
    fn is_owed_an_entry(&self) -> bool {
        let membership = &self.state().membership;
        let is_spare = |learner: &Holder| membership.voter_of(learner.seat).is_none();
        let calls_for_a_change = |opinion: &Opinion| match opinion {
            Opinion::Asks { .. } | Opinion::IsUseless(_) => true,
            Opinion::IsReady(learner) => {
                !is_spare(learner) || membership.voters.len() < membership.wanted_voters.into()
            }
            Opinion::Fails(_) => membership.learners().any(is_spare),
            Opinion::SyncsIn(_) => false,
        };
        !self.state().is_blank()
            && !Bug::LeaderIsTakenAtItsWord.is_planted()
            && (self.catch_up.is_behind()
                || membership.is_swapping()
                || self.opinions.iter().any(calls_for_a_change))
    }

    /// Gives up on the leader for as long as a majority doubts it.
    pub(super) fn count_doubts(&mut self, now: Duration) {
        let Some((leader, term)) = self.consensus.last_leader() else { return };
        if self.state().is_blank() || Bug::LeaderJudgedBySilence.is_planted() {
            return;
        }
        if std::mem::replace(&mut self.watched_term, term) != term {
            self.leader_watch.new_leader();
        }
        let is_excused = self.consensus.waits_out_a_stall();
        let finds_it_slow = self.leader_watch.doubts(now)
            || (self.links.is_poor(leader) && !self.leader_watch.is_busy() && !is_excused);
        let doubts = finds_it_slow || (self.consensus.leader().is_none() && !is_excused);
        self.doubted_term = doubts.then_some(term);
        let is_outvoted = self.state().membership.has_majority(|voter| match voter == self.me {
            true => doubts,
            false => self.links.doubts(voter, term),
        });
        // Without grounds of our own, voters that we do not know to have left could keep us deaf.
        self.consensus.overrule_leader(is_outvoted && (finds_it_slow || leader == self.me), now);
    }

    /// Call once a tick. A voter that has been away serves again only once it has caught up, or
    /// relays would come back to it while it has most to do. After a pause, what it hears is old
    /// until its roll call is answered.
    pub(super) fn review_return(
        &mut self,
        failure_detector: &FailureDetector,
        out: &mut Vec<Output<T>>,
    ) {
        let membership = &self.state_machine.state().membership;
        let roll_call = self.roll_call_after_pause.unwrap_or(0);
        let has_caught_up = self.majority_is_no_further(roll_call, failure_detector);
        self.is_returning = !has_caught_up && (!self.serves || roll_call > 0);
        self.roll_call_after_pause.take_if(|_| has_caught_up);
        let is_up = |&&voter: &&MemberId| failure_detector.heartbeat(voter).is_some();
        let voters_up = membership.voters.iter().filter(is_up).count();
        if std::mem::replace(&mut self.voters_up, voters_up) != voters_up {
            out.push(Output::VotersUp(voters_up));
        }
    }

    /// Whether a majority is heard, has answered `roll_call`, and has applied no more than we have.
    fn majority_is_no_further(&self, roll_call: u64, failure_detector: &FailureDetector) -> bool {
        let state = self.state();
        state.membership.has_majority(|voter| {
            failure_detector.has_answered(voter, roll_call)
                && failure_detector.heartbeat(voter).is_some_and(|it| it.applied <= state.index)
        })
    }

    /// Whether the other voters would serve our requests better than we do.
    pub(super) fn is_lagging(&self, now: Duration, failure_detector: &FailureDetector) -> bool {
        // A minority that is ahead may be hiding what it has.
        let keeps_pace = self.majority_is_no_further(0, failure_detector)
            && !Bug::LeaderIsTakenAtItsWord.is_planted();
        self.is_returning
            || (self.catch_up.is_stuck(now) && !keeps_pace)
            || self.state().membership.has_majority(|voter| self.links.blames(voter, self.me))
    }

    pub(super) fn other_voters(&self) -> impl Iterator<Item = MemberId> {
        self.state().membership.all_voters().filter(|&voter| voter != self.me)
    }
}
