//! When to campaign, and whose campaigns to hear. The library's own timer is random and slow, so it
//! is switched off.
//!
//! Voters take turns by rank, so the first usually wins unopposed. A candidate's host can run its
//! clock fast and hold its messages, so no candidate may use up the others' turns. Only progress
//! depends on this.

use crate::round_trip::{RoundTrip, Timeout};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::planted::Bug;

/// Lets the others notice a broken link too. Until they do, they ignore a campaign.
const AFTER_RESET: Duration = Duration::from_millis(2);
/// The same for silence, which each notices on a tick of its own.
const AFTER_SILENCE: Duration = Duration::from_millis(20);
/// Between ranks: longer than a message takes between zones.
const TURN: Timeout = Timeout { millis: 15, round_trips: 1 };
/// Time for one election. It doubles with each failure, for slow disks and far zones.
const ROUND: Timeout = Timeout { millis: 80, round_trips: 2 };
const MAX_DOUBLINGS: u32 = 4;
/// A candidate that has let us down is not heard for this long, unless another wins first. It
/// doubles each time. The candidate may have the only log that can win, so it is never for ever.
const PASSED_OVER: Timeout = Timeout { millis: 300, round_trips: 4 };
/// How long a leader that was replaced for being slow goes last.
const DISTRUST: Duration = Duration::from_secs(60);

pub(super) struct Election {
    leaderless: Leaderless,
    /// Each with the time at which that ends.
    distrusted: BTreeMap<MemberId, Duration>,
    /// Differs between members, which keeps their retries apart.
    jitter: u64,
    pub round_trip: RoundTrip,
}

/// All that is forgotten once there is a leader.
#[derive(Default)]
struct Leaderless {
    since: Option<Duration>,
    due: Option<Duration>,
    others_know: bool,
    attempts: u32,
    last_attempt: Duration,
    /// The candidates that have had our pre-vote.
    backed: BTreeSet<MemberId>,
    /// How often each has had our vote, and when it may next be heard.
    voted_for: BTreeMap<MemberId, (u32, Duration)>,
    /// Until then, the candidate that has our vote may yet win.
    vote_stands_until: Duration,
}

impl Election {
    pub fn new(me: MemberId) -> Self {
        let (leaderless, distrusted, round_trip) = Default::default();
        Self { leaderless, distrusted, jitter: u64::from_le_bytes(me.0), round_trip }
    }

    pub fn has_leader(&mut self) {
        self.leaderless = Leaderless::default();
    }

    /// Cuts short the long wait that follows several failures, since the next attempt may succeed.
    pub fn try_afresh(&mut self) {
        if self.leaderless.attempts > 1 {
            self.leaderless.attempts = 0;
            self.leaderless.due = None;
        }
    }

    /// The other voters are giving up on the leader at this moment too.
    pub fn others_know(&mut self) {
        self.leaderless.others_know = true;
    }

    pub fn distrust(&mut self, leader: MemberId, now: Duration) {
        self.distrusted.retain(|_, until| now < *until);
        self.distrusted.insert(leader, now + DISTRUST);
        // We may have been without a leader for long, while the others had one.
        self.leaderless.since = Some(now);
    }

    pub fn distrusts(&self, member: MemberId, now: Duration) -> bool {
        self.distrusted.get(&member).is_some_and(|&until| now < until)
    }

    /// Whether to consider a request for a pre-vote. One that was granted while another candidate
    /// was winning could be kept, and used later to unseat the winner.
    pub fn hears(&self, candidate: MemberId, now: Duration) -> bool {
        if Bug::EveryCandidateIsHeard.is_planted() {
            return true;
        }
        let Leaderless { since, voted_for, vote_stands_until, .. } = &self.leaderless;
        let is_early = since.is_none_or(|since| now - since < self.passed_over(0));
        now >= *vote_stands_until
            && voted_for.get(&candidate).is_none_or(|&(_, heard_from)| now >= heard_from)
            && !(is_early && self.distrusts(candidate, now))
    }

    /// Gives a candidate that has our pre-vote the time to ask for our vote, but only once.
    pub fn backed(&mut self, candidate: MemberId, now: Duration) {
        if self.leaderless.backed.insert(candidate) || Bug::EveryCandidateIsHeard.is_planted() {
            self.leaderless.due = self.leaderless.due.max(Some(now + 2 * self.turn()));
        }
    }

    /// Gives the candidate, which may be this voter, the time to finish.
    pub fn voted_for(&mut self, candidate: MemberId, now: Duration) {
        let due = now + self.round();
        let votes = self.leaderless.voted_for.get(&candidate).map_or(0, |&(votes, _)| votes);
        let (first_round, passed_over) = (self.first_round(), self.passed_over(votes));
        let leaderless = &mut self.leaderless;
        leaderless.due = leaderless.due.max(Some(due));
        leaderless.vote_stands_until = now + first_round;
        leaderless.voted_for.insert(candidate, (votes + 1, now + passed_over));
    }

    /// Whether to campaign now, given that there is no leader and `rank` voters go before us.
    pub fn is_due(&mut self, now: Duration, rank: u32) -> bool {
        let wait = if self.leaderless.others_know { AFTER_RESET } else { AFTER_SILENCE };
        let our_turn = now + wait + self.turn() * rank;
        if now < *self.leaderless.due.get_or_insert(our_turn) {
            return false;
        }
        self.leaderless.due = Some(now + self.round());
        self.leaderless.attempts += 1;
        self.leaderless.last_attempt = now;
        true
    }

    /// Whether the answers to our last campaign may still be on their way.
    pub fn has_just_campaigned(&self, now: Duration) -> bool {
        now < self.leaderless.last_attempt + self.turn()
    }

    pub fn has_no_leader(&mut self, now: Duration) {
        self.leaderless.since.get_or_insert(now);
    }

    pub fn due(&self) -> Option<Duration> {
        self.leaderless.due
    }

    fn turn(&self) -> Duration {
        TURN.at(self.round_trip)
    }

    fn first_round(&self) -> Duration {
        ROUND.at(self.round_trip)
    }

    fn passed_over(&self, earlier_votes: u32) -> Duration {
        let doubled = 1 << earlier_votes.min(MAX_DOUBLINGS);
        PASSED_OVER.at(self.round_trip) * doubled
    }

    fn round(&mut self) -> Duration {
        self.jitter = self.jitter.rotate_left(7);
        let further = (1 << self.leaderless.attempts.min(MAX_DOUBLINGS)) - 1;
        let round = self.first_round() + ROUND.at(RoundTrip::default()) * further;
        round + round * u32::from(self.jitter as u8) / 512
    }
}
