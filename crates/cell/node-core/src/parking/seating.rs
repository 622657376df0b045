//! Which of its two voters a seat runs under a supervisor of release 0.5, which starts no second launch.
//!
//! Nodes of 0.5 choose in just this way, and in an upgrade they count on the other seats to do so too.

use std::collections::{BTreeMap, BTreeSet};
use tallyguard_protocol::cell::MAX_SEATS;
use tallyguard_protocol::ids::{MemberId, SeatId};
use tallyguard_protocol::parking::{Presence, RollTally};

/// One voter for each seat, such that every set has its majority. It is empty if there is no way.
///
/// Every seat that has the same answers finds the same way. If it can, that does without the seats
/// whose only voter is still parked, since their disks may be bad. Then it stops the fewest members.
pub(super) fn seating(tally @ RollTally { rules, answers, .. }: &RollTally) -> BTreeSet<MemberId> {
    let mut by_seat = BTreeMap::<SeatId, [MemberId; 2]>::new();
    for voter in rules.voter_sets.iter().flatten().filter(|it| answers.contains_key(&it.member)) {
        by_seat.entry(voter.seat).or_insert([voter.member; 2])[1] = voter.member;
    }
    let (single, double): (Vec<_>, Vec<_>) =
        by_seat.into_values().take(MAX_SEATS).partition(|[new, old]| new == old);
    let way = |choice: usize| {
        let chosen = double.iter().enumerate().map(|(at, both)| both[choice >> at & 1]);
        BTreeSet::from_iter(chosen.chain(single.iter().map(|both| both[0])))
    };
    let may_stay_parked = |voter| single.contains(&[voter; 2]) && !runs(tally, voter);
    let cost = |way: &BTreeSet<MemberId>| {
        let is_unsure = !rules.has_majority(|it| way.contains(&it) && !may_stay_parked(it));
        (is_unsure, answers.keys().filter(|&&it| runs(tally, it) && !way.contains(&it)).count())
    };
    let ways = (0..1 << double.len()).map(way);
    ways.filter(|way| rules.has_majority(|voter| way.contains(&voter)))
        .min_by_key(cost)
        .unwrap_or_default()
}

/// Whether every seat runs a voter, so that waiting would change no seating.
pub(super) fn is_final(tally: &RollTally) -> bool {
    let voters = || tally.rules.voter_sets.iter().flatten();
    voters().all(|voter| voters().any(|it| it.seat == voter.seat && runs(tally, it.member)))
}

pub(super) fn runs(tally: &RollTally, member: MemberId) -> bool {
    tally.answers.get(&member).is_some_and(|&it| it != Presence::Parked)
}
