//! Passing ballots between voters that have no link, when nobody else can be elected.
//!
//! The only voter that reaches a majority may have too short a log to win. So it passes on the others'
//! ballots, and one of them wins. That leader can commit nothing, but its appends lengthen the short
//! log, whose voter then wins the next election. To Raft this is only a slower link.

use super::{DEAF, Member};
use crate::failure_detector::FailureDetector;
use crate::message::{HEARSAY_LEVEL, Message, PeerMessage, RaftMessage};
use crate::output::Output;
use std::time::Duration;
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::planted::Bug;

/// Ordinary elections get this long, since their winners can commit.
const DEADLOCK: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Ballots {
    /// Since when it has had no leader.
    leaderless: Option<Duration>,
    /// Since when it has had none, though it reaches a majority.
    in_vain: Option<Duration>,
    /// When a ballot last came by way of another voter.
    taken: Option<Duration>,
}

impl Ballots {
    /// Whether a leader may owe its term to them, and so needs time to send its log with no majority.
    pub fn excuse_a_leader(&self, now: Duration) -> bool {
        self.taken.is_some_and(|at| now < at + DEAF)
    }
}

fn has_lasted(since: Option<Duration>, now: Duration) -> bool {
    since.is_some_and(|since| now >= since + DEADLOCK)
}

impl<T> Member<T> {
    /// Call once a tick.
    pub(super) fn review_ballots(&mut self, now: Duration) {
        let is_reached = |voter| voter == self.me || self.links.still_echoes(voter);
        let is_leaderless = self.consensus.leader().is_none() && !self.state().is_blank();
        let is_in_vain = is_leaderless && self.state().membership.has_majority(is_reached);
        let Ballots { leaderless, in_vain, .. } = &mut self.ballots;
        *leaderless = is_leaderless.then(|| leaderless.unwrap_or(now));
        *in_vain = is_in_vain.then(|| in_vain.unwrap_or(now));
    }

    /// Asks each voter in reach to pass on those ballots in `out[first..]` that may not arrive.
    pub(super) fn send_ballots_round(
        &self,
        first: usize,
        now: Duration,
        failure_detector: &FailureDetector,
        out: &mut Vec<Output<T>>,
    ) {
        if !has_lasted(self.ballots.leaderless, now) || Bug::NoBallotIsPassedOn.is_planted() {
            return;
        }
        let carriers = Vec::from_iter(self.other_voters().filter(|&it| {
            self.links.still_echoes(it) && failure_detector.level_of(it) >= HEARSAY_LEVEL
        }));
        for at in first..out.len() {
            if let Output::Send { to, message: PeerMessage(Message::Raft(ballot)) } = &out[at]
                && ballot.is_a_ballot()
                && !self.links.still_echoes(*to)
            {
                let request = Message::BallotFor { to: *to, ballot: ballot.clone() };
                out.extend(carriers.iter().map(|&carrier| request.clone().to(carrier)));
            }
        }
    }

    pub fn pass_ballot_on(
        &self,
        (from, to): (MemberId, MemberId),
        ballot: RaftMessage,
        now: Duration,
        failure_detector: &FailureDetector,
    ) -> Option<Output<T>> {
        let is_due = has_lasted(self.ballots.in_vain, now)
            && self.state().membership.votes(from)
            && failure_detector.level_of(to) >= HEARSAY_LEVEL;
        is_due.then(|| Message::BallotFrom { from, ballot }.to(to))
    }

    /// The carrier's clock is its host's, so ours must agree that the election is stuck.
    pub fn take_passed_ballot(&mut self, from: MemberId, ballot: RaftMessage, now: Duration) {
        if ballot.is_a_ballot() && has_lasted(self.ballots.leaderless, now) {
            self.ballots.taken = Some(now);
            self.consensus.receive(from, ballot, now);
        }
    }
}
