//! Giving up on a leader, and choosing the next.

use super::translate::{member_id, raft_id};
use super::{Consensus, TICK};
use crate::round_trip::{RoundTrip, Timeout};
use raft::eraftpb::{Message, MessageType};
use raft::{INVALID_ID, StateRole};
use std::time::Duration;
use tallyguard_protocol::ids::MemberId;

/// A follower gives up on a leader that has been silent this long while the others were not. A
/// stall of the whole network or machine is no reason for an election.
const SILENCE_TICKS: usize = 10;
/// It gives up after this long in any case.
const LONGEST_SILENCE_TICKS: usize = 100;
/// A leader proposes nothing during a handover, so it gives up on a slow one.
const HANDOVER: Timeout = Timeout { millis: 150, round_trips: 2 };

impl Consensus {
    pub(super) fn tick_leadership(&mut self, silence_counts: bool) {
        let raft = &mut self.node.raft;
        // The library counts the ticks since the leader was heard, or since a handover began.
        let earlier_ticks = if raft.election_elapsed > 1 { self.silent_ticks } else { 0 };
        self.silent_ticks = earlier_ticks + usize::from(silence_counts);
        if raft.state == StateRole::Leader {
            if TICK * raft.election_elapsed as u32 >= HANDOVER.at(self.election.round_trip) {
                raft.abort_leader_transfer();
            }
            // The library's own check for a majority would end the term.
            if self.stall.is_on() && raft.lead_transferee.is_none() {
                raft.election_elapsed = 0;
            }
        } else if self.silent_ticks >= SILENCE_TICKS
            || raft.election_elapsed >= LONGEST_SILENCE_TICKS
        {
            // While it names a leader, a follower ignores campaigns. No read relies on that lease.
            raft.leader_id = INVALID_ID;
        }
    }

    /// Call once a tick. A leader that hears no majority must fall silent, or its heartbeats would
    /// keep the others from electing anyone. If the network may have stalled, it keeps its term.
    pub fn note_majority(&mut self, is_heard: bool) {
        if !self.holds_term() {
            return;
        }
        if !is_heard {
            self.stall.leader_lacks_a_majority();
        }
        if is_heard || self.stall.is_on() {
            let raft = &mut self.node.raft;
            raft.leader_id = if is_heard { raft.id } else { INVALID_ID };
        } else {
            self.step_down();
        }
    }

    /// A leader that waits for a stall to end names no leader, and lets any candidate replace it.
    pub(super) fn rests(&self) -> bool {
        self.holds_term() && self.leader().is_none()
    }

    /// Whether the whole network seems to have stalled, which excuses the leader's absence.
    pub fn waits_out_a_stall(&self) -> bool {
        self.stall.is_on()
    }

    pub fn note_round_trip(&mut self, round_trip: RoundTrip) {
        self.election.round_trip = round_trip;
    }

    /// If `member` is our leader, starts an election without waiting for its silence.
    pub fn forget_leader(&mut self, member: MemberId) {
        if self.leader() == Some(member) {
            self.node.raft.leader_id = INVALID_ID;
            self.election.others_know();
        }
    }

    /// `member` has said that it knows of no leader.
    pub fn hear_leaderless(&mut self, member: MemberId) {
        if self.leader() == Some(member) {
            self.stall.leader_lacks_a_majority();
        }
        self.forget_leader(member);
    }

    /// Says whether a majority now doubts the last leader that we knew.
    pub fn overrule_leader(&mut self, is_overruled: bool, now: Duration) {
        let Some((leader, _)) = self.last_leader else { return };
        if !std::mem::replace(&mut self.is_overruled, is_overruled) && is_overruled {
            if self.holds_term() {
                self.step_down();
            }
            self.forget_leader(leader);
            self.election.distrust(leader, now);
            self.election.try_afresh();
        }
    }

    /// Whether `member` has lately been replaced as a leader that a majority doubted.
    pub fn distrusts(&self, member: MemberId, now: Duration) -> bool {
        self.election.distrusts(member, now)
    }

    /// A member that was out of reach can now be asked for its vote.
    pub fn met_member(&mut self, member: MemberId) {
        self.may_yield |= self.unmet.remove(&member);
        self.election.try_afresh();
    }

    pub(super) fn consider_pre_vote(&mut self, from: MemberId, request: Message, now: Duration) {
        // A candidate whose term ran ahead of ours could unseat the next leader at a time of its
        // choice. And no entry of our term reaches it, so a leader could cut it off and keep it so.
        let is_voter = self.node.raft.prs().conf().voters().contains(raft_id(from));
        let is_heard = self.election.hears(from, now);
        // The candidate saw more than a stall, and ours may be the only log that can win.
        if is_voter && request.term > self.term() {
            self.stall.end();
        }
        let must_follow = if self.leader().is_some() { is_voter } else { is_heard };
        if must_follow && request.term > self.term() + 1 {
            self.node.raft.become_follower(request.term - 1, INVALID_ID);
        }
        if is_heard {
            self.yield_to_a_better_candidate(from, &request, now);
            self.step(from, request);
        }
    }

    /// Members resume at different times, so their ranks do not keep their campaigns apart. If two
    /// cross, one gives up rather than split the vote. Only once for each member that comes back, or a
    /// host could keep it from winning.
    fn yield_to_a_better_candidate(&mut self, rival: MemberId, request: &Message, now: Duration) {
        let (raft, log) = (&self.node.raft, &self.node.raft.raft_log);
        let is_better = (request.log_term, request.index, raft_id(rival))
            > (log.last_term(), log.last_index(), raft.id);
        let have_crossed = raft.state == StateRole::PreCandidate && request.term == raft.term + 1;
        if is_better
            && have_crossed
            && self.election.has_just_campaigned(now)
            && std::mem::take(&mut self.may_yield)
        {
            self.step_down();
        }
    }

    /// Tells the election whom the messages that are about to leave support.
    pub(super) fn note_ballots(&mut self, messages: &[Message], now: Duration) {
        let granted = || messages.iter().filter(|message| !message.reject);
        for message in granted().filter(|it| it.msg_type == MessageType::MsgRequestPreVoteResponse)
        {
            member_id(message.to).into_iter().for_each(|to| self.election.backed(to, now));
        }
        let is_vote = |message: &Message| {
            use MessageType::{MsgRequestVote, MsgRequestVoteResponse};
            matches!(message.msg_type, MsgRequestVote | MsgRequestVoteResponse)
        };
        if let Some(candidate) = member_id(self.node.raft.vote).filter(|_| granted().any(is_vote)) {
            self.election.voted_for(candidate, now);
        }
    }

    pub fn note_leader(&mut self, now: Duration) {
        let Some(leader) = self.leader() else { return self.election.has_no_leader(now) };
        let known = self.last_leader.replace((leader, self.term()));
        if known.is_some_and(|(_, term)| term != self.term()) {
            self.elections += 1;
            self.is_overruled = false;
        }
        self.election.has_leader();
    }

    /// Campaigns if there is no leader and it is our turn. `rank` counts the voters before us.
    pub fn campaign_if_due(&mut self, now: Duration, rank: impl FnOnce(&Self) -> u32) {
        if self.wants_election() && self.election.is_due(now, rank(self)) {
            self.node.campaign().expect("a campaign is always accepted");
        }
    }

    pub fn next_campaign(&self) -> Option<Duration> {
        self.election.due().filter(|_| self.wants_election())
    }

    fn wants_election(&self) -> bool {
        self.leader().is_none() && !self.holds_term() && !self.stall.is_on() && self.may_campaign()
    }

    /// The library would let a learner campaign, and panics if a winner's log is not all synced.
    /// No entry reaches a candidate without making it a follower.
    pub(super) fn may_campaign(&self) -> bool {
        let log = &self.node.raft.raft_log;
        self.node.raft.promotable()
            && !self.unsynced.has_backpressure()
            // No leader may be among the founders whose disks still look wiped.
            && self.settled > 0
            && self.unsynced_log.is_none()
            && log.unstable_entries().is_empty()
            && self.node.snap().is_none()
            && log.applied + 1 >= log.first_index()
    }

    pub fn hand_over(&mut self, to: MemberId) {
        self.node.transfer_leader(raft_id(to));
    }

    pub fn step_down(&mut self) {
        let term = self.term();
        self.node.raft.become_follower(term, INVALID_ID);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::{Peer, State};

    #[test]
    fn a_resumed_member_yields_once_to_a_better_candidate_whose_campaign_crosses_its_own() {
        let id = |number: u8| MemberId([number + 1; 8]);
        let founders = (0..3).map(|seat| (seat.into(), Peer::vacant(id(seat))));
        let state = State::blank_at(5).found(0, founders);
        let (mut me, mut now) = (Consensus::resume(id(1), &state, &[], 3, None), Duration::ZERO);
        let yields_to = |(has_met, rival)| {
            me.met_member(id(has_met));
            me.campaign_if_due(now, |_| 0);
            now += Duration::from_secs(5);
            me.campaign_if_due(now, |_| 0);
            let (msg_type, index, log_term) =
                (MessageType::MsgRequestPreVote, state.index, state.term);
            let request = Message { msg_type, term: 4, index, log_term, ..Message::default() };
            me.consider_pre_vote(id(rival), request, now);
            me.node.raft.state == StateRole::Follower
        };
        assert_eq!(
            [(2, 0), (2, 2), (2, 2), (0, 2), (0, 2)].map(yields_to),
            [false, true, false, true, false]
        );
    }
}
