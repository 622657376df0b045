//! Whether a node may have links to a majority of its cell's voters.
//!
//! Its own list of voters can be old, or missing. So it counts machines, and gives the benefit of
//! the doubt to any linked node that has yet to say what it is. No one host can tip the count.

use crate::failure_detector::{FailureDetector, Heartbeat};
use crate::state::{Peer, State};
use std::collections::BTreeSet;

/// With a `roll_call`, only what was said in answer to it is believed.
pub(super) fn may_reach_a_majority(
    me: &Peer,
    state: &State,
    failure_detector: &FailureDetector,
    roll_call: Option<u64>,
) -> bool {
    let word_of = |peer: &Peer| {
        let is_fresh = roll_call.is_none_or(|it| failure_detector.has_answered(peer.member, it));
        failure_detector.heartbeat(peer.member).filter(|_| is_fresh)
    };
    let membership = &state.membership;
    let knows_more = |word: Heartbeat| {
        word.leader.is_some() || (word.applied > state.index && !word.has_voters_of(membership))
    };
    let better_informed = failure_detector.peers().filter(|it| word_of(it).is_none_or(knows_more));
    let better_informed = BTreeSet::from_iter(better_informed.map(|peer| peer.machine));
    // Two are a majority of the fewest voters, and the votes may have moved to any machines.
    if better_informed.len() >= 2 {
        return true;
    }
    let may_have_succeeded = |peer: &Peer| {
        !better_informed.is_empty() && word_of(peer).is_none_or(|it| it.membership_proof.is_some())
    };
    !state.is_blank()
        && membership.has_majority(|voter| {
            let machine = membership.members[&voter].peer.machine;
            let mut nodes = failure_detector.peers().chain([me]);
            failure_detector.is_linked(voter)
                || nodes.any(|peer| peer.machine == machine && may_have_succeeded(peer))
        })
}
