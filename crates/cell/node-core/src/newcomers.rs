//! What one voter makes of the nodes that want a seat, by its own links and its own clock.
//!
//! Each voter tells the leader with its heartbeats. Any voter's word gets a node admitted and
//! promoted, and it takes a majority's to evict it. So a newcomer needs no link to the leader, and
//! the leader's host can stop all this only by cutting links for which it would be replaced. No
//! newcomer is ever a reason to doubt a leader, so its host cannot unseat one.

use crate::failure_detector::FailureDetector;
use crate::state::{Holder, Peer, State};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::planted::Bug;

/// A linked voter that is unhealthy for this long gives way to a newcomer on its machine.
const NEWCOMER_AFTER: Duration = Duration::from_millis(500);
/// A learner gets this long to link and catch up, and longer for each volume that it must fetch and
/// write to its disk. That allows for 4 MB a second.
const LEARNER_TIMEOUT: Duration = Duration::from_secs(10);
const TIMEOUT_PER_VOLUME: Duration = Duration::from_micros(30);
/// A learner that has kept up stays ready for this long, if it is heard. It must be ready from the
/// leader's probe to that entry's commit, and on a slow disk the probe itself sets it back.
const STAYS_READY: Duration = Duration::from_secs(3);

pub(crate) fn time_to_catch_up(state: &State) -> Duration {
    LEARNER_TIMEOUT + TIMEOUT_PER_VOLUME * state.volumes() as u32
}

/// A learner is named with its admission, so that an old opinion cannot bear on a later one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Opinion {
    /// It asks to be admitted, reads up to this level, and its seat has no healthy voter.
    Asks {
        peer: Peer,
        level: u8,
        /// The seat's voter, so that the opinion lapses once another node has won the seat.
        displaces: Option<MemberId>,
    },
    /// It has lately kept up, and its seat has no healthy voter.
    IsReady(Holder),
    IsUseless(Holder),
    /// A voter that should give its vote to a spare.
    Fails(MemberId),
    /// The sender's own syncs are slow, and take this long. Every member is told.
    SyncsIn(Duration),
}

pub(crate) struct Newcomers<'a> {
    pub state: &'a State,
    pub failure_detector: &'a FailureDetector,
}

impl Newcomers<'_> {
    pub fn opinions(&self) -> Vec<Opinion> {
        let strangers = self.strangers().filter(|&(_, seat)| self.has_room(seat));
        let on_learner = |learner: &Holder| match self.is_useless(learner) {
            true => Some(Opinion::IsUseless(*learner)),
            false => self.is_ready(learner).then_some(Opinion::IsReady(*learner)),
        };
        let learners = self.state.membership.learners().filter_map(on_learner);
        strangers.map(|(opinion, _)| opinion).chain(learners).collect()
    }

    /// The nodes that ask to be admitted and could be, each with its seat.
    fn strangers(&self) -> impl Iterator<Item = (Opinion, u16)> {
        let heard = self.failure_detector.heard().filter(|(_, it)| it.membership_proof.is_none());
        heard.filter_map(|(&peer, heartbeat)| {
            let seat = self.state.seat_for_stranger(&peer, heartbeat.level)?;
            let displaces = self.state.voter_on(seat);
            Some((Opinion::Asks { peer, level: heartbeat.level, displaces }, seat))
        })
    }

    /// A healthy voter keeps its seat, so that launching clones disturbs nothing.
    fn may_be_displaced(&self, voter: &Holder) -> bool {
        let member = voter.peer.member;
        !self.failure_detector.is_linked(member)
            || self.failure_detector.unhealthy_for(member) >= NEWCOMER_AFTER
            || !self.state.is_admissible(&self.failure_detector.as_it_runs(voter))
            || self.state.membership.permit == Some(member)
    }

    fn has_room(&self, seat: u16) -> bool {
        self.state.membership.voter_of(seat).is_none_or(|voter| self.may_be_displaced(voter))
    }

    /// It must know of this admission, or a dismissal from an earlier one could still end it.
    fn is_ready(&self, learner: &Holder) -> bool {
        let member = learner.peer.member;
        let is_gone = |voter| !self.failure_detector.is_linked(voter);
        let lapse = match self.state.voter_on(learner.seat).is_some_and(is_gone) {
            _ if Bug::ReadinessLapsesAtOnce.is_planted() => Duration::ZERO,
            // However slow, it does better than a voter that has stopped.
            true => LEARNER_TIMEOUT,
            false => STAYS_READY,
        };
        self.has_room(learner.seat)
            && self.failure_detector.has_kept_up_within(member, lapse)
            && self.failure_detector.heartbeat(member).is_some_and(|heartbeat| {
                heartbeat.admitted == learner.admitted && heartbeat.settled >= learner.admitted
            })
    }

    fn is_useless(&self, learner: &Holder) -> bool {
        let member = learner.peer.member;
        // An evicted learner loses all that it has fetched, so a pause alone is no reason.
        let has_a_rival = self.strangers().any(|(_, seat)| seat == learner.seat);
        let is_in_the_way = self.failure_detector.heartbeat(member).is_none() && has_a_rival;
        let timeout = if is_in_the_way { NEWCOMER_AFTER } else { time_to_catch_up(self.state) };
        // One link gets a node admitted, so its others may be still to come.
        let is_gone = !self.failure_detector.is_linked(member)
            && (is_in_the_way || self.failure_detector.member_for(member) >= LEARNER_TIMEOUT);
        // A voter that stopped just before the admission still looks healthy for a while.
        let is_voter_back = |voter: &Holder| {
            self.failure_detector.member_for(member) >= NEWCOMER_AFTER
                && self.failure_detector.is_healthy(voter.peer.member)
                && !self.may_be_displaced(voter)
        };
        // Its next launch would begin its log anew, on the same disk. Only a rival may have a better one.
        let is_outdone = has_a_rival
            && self.failure_detector.begins_its_log(member)
            && self.failure_detector.member_for(member) >= timeout;
        is_gone
            || is_outdone
            || self.failure_detector.unhealthy_for(member) >= timeout
            || self.state.membership.voter_of(learner.seat).is_some_and(is_voter_back)
    }
}

impl State {
    pub fn voter_on(&self, seat: u16) -> Option<MemberId> {
        self.membership.voter_of(seat).map(|voter| voter.peer.member)
    }

    pub fn is_admissible(&self, holder: &Holder) -> bool {
        self.seat_for(&holder.peer) == Some(holder.seat)
    }

    /// The seat of a node that reads up to `level`, unless it is a member or could not be one.
    pub fn seat_for_stranger(&self, peer: &Peer, level: u8) -> Option<u16> {
        let is_stranger = !self.membership.members.contains_key(&peer.member);
        self.seat_for(peer).filter(|_| is_stranger && level >= self.level)
    }
}
