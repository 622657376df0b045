//! The founders that have yet to sync a checkpoint.
//!
//! The disk of one that dies first looks wiped, so a recovery would count its log as missing. The
//! activation therefore waits while a change of voters gives its vote to its seat's vacant member,
//! whose log is known to be empty. That is as safe as any change of voters, whatever the founder has
//! written or does later. It takes a majority's word, so no leader's host can drop a sound founder.

use crate::failure_detector::FailureDetector;
use crate::links::Links;
use crate::message::{HEARSAY_LEVEL, Message};
use crate::newcomers::time_to_catch_up;
use crate::output::Output;
use crate::state::{Change, FIRST_INDEX, Peer, State};
use std::collections::BTreeSet;
use std::time::Duration;
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::planted::Bug;

pub(crate) struct UnwrittenFounders {
    founders: BTreeSet<MemberId>,
    /// Those that have told us that they have written, until the activation.
    written: BTreeSet<MemberId>,
    /// When a majority was first known to have the state.
    opened: Option<Duration>,
}

impl UnwrittenFounders {
    pub fn new(charter: &Charter, me: MemberId) -> Self {
        let others = charter.real_founders().map(|it| it.member).filter(|&it| it != me);
        let is_kept = |_: &MemberId| !Bug::UnwrittenFounderKeepsItsVote.is_planted();
        Self { founders: others.filter(is_kept).collect(), written: BTreeSet::new(), opened: None }
    }

    /// Call once a tick, after the failure detector's review.
    pub fn review(&mut self, state: &State, failure_detector: &FailureDetector) {
        let has_written = |it| failure_detector.heartbeat(it).is_some_and(|it| it.settled > 0);
        let may_vote = |it| state.is_blank() || state.membership.votes(it);
        self.written.extend(self.founders.extract_if(.., |&it| has_written(it)));
        self.written.retain(|_| !state.is_active());
        self.founders.retain(|&it| !state.is_active() && may_vote(it));
        if state.index > FIRST_INDEX {
            self.opened.get_or_insert(failure_detector.now());
        }
    }

    /// Passes on the word of each founder that the leader does not hear. No majority would give up
    /// such a founder, so the activation would wait for ever.
    pub fn word_for<T>(
        &self,
        leader: MemberId,
        links: &Links,
        failure_detector: &FailureDetector,
    ) -> impl Iterator<Item = Output<T>> {
        let vouched = match Bug::UnwrittenFounderIsVouchedFor.is_planted() {
            true => &self.founders,
            false => &self.written,
        };
        let is_needed = move |&&founder: &&MemberId| {
            links.blames(leader, founder) && failure_detector.level_of(leader) >= HEARSAY_LEVEL
        };
        vouched.iter().filter(is_needed).map(move |&it| Message::HasWritten(it).to(leader))
    }

    /// Another member has heard `founder` say that it has written.
    pub fn take_word(&mut self, founder: MemberId) {
        self.founders.remove(&founder);
    }

    /// Whether the founder's time has run out. One that is heard may be fetching a large state.
    fn is_overdue(
        &self,
        founder: MemberId,
        state: &State,
        failure_detector: &FailureDetector,
    ) -> bool {
        let allowed = failure_detector.heartbeat(founder).map(|_| time_to_catch_up(state));
        self.opened.is_some_and(|at| failure_detector.now() >= at + allowed.unwrap_or_default())
    }

    /// The next step in vacating the seat of a founder that a majority `has_lost`.
    pub fn next_change(
        &self,
        charter: &Charter,
        state: &State,
        failure_detector: &FailureDetector,
        has_lost: impl Fn(MemberId) -> bool,
    ) -> Option<Change> {
        let membership = &state.membership;
        let is_due = |&it: &MemberId| {
            membership.voters.contains(&it)
                && has_lost(it)
                && self.is_overdue(it, state, failure_detector)
        };
        let founder = self.founders.iter().copied().find(is_due).filter(|_| !state.is_active())?;
        let seat = membership.members[&founder].seat;
        let vacant = charter.vacant_member(seat);
        if !membership.members.contains_key(&vacant) {
            return Some(Change::Admit { peer: Peer::vacant(vacant), seat });
        }
        let others = membership.voters.iter().copied().filter(|&it| it != founder);
        Some(Change::EnterJoint(others.chain([vacant]).collect()))
    }

    /// Whether the activation must wait. No time ends that, since our clock and links are our host's.
    pub fn are_awaited(&self) -> bool {
        !self.founders.is_empty()
    }
}
