//! How much of a voter's backlog each other coordinator's rounds may take.
//!
//! A voter whose backlog is full serves nobody, and a host with a fast clock can have its node
//! repeat rounds as fast as its links carry them.

use super::Member;
use crate::output::Output;
use crate::quorum::{Question, Round, Tips};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tallyguard_protocol::ids::MemberId;

/// A minority's shares fill less than the backlog, even if each tip comes with its guards.
const SHARE: usize = 4 << 20;
/// The backlog also has a limit on the number of its writes.
const LIGHTEST: usize = 1 << 10;

#[derive(Default)]
pub(super) struct RoundShares(BTreeMap<MemberId, UnsyncedRounds>);

#[derive(Default)]
struct UnsyncedRounds {
    /// The sequence number and the weight of each.
    rounds: VecDeque<(u64, usize)>,
    weight: usize,
}

impl<T> Member<T> {
    /// A round beyond its coordinator's share is ignored, and that coordinator asks again.
    pub fn take_round(
        &mut self,
        from: MemberId,
        round: &Round,
        now: Duration,
        out: &mut Vec<Output<T>>,
    ) {
        let (Question::Store(advances) | Question::StoreGuarded { advances, .. }) = &round.question
        else {
            return self.vote(from, round, now, out);
        };
        let (shares, synced) = (&mut self.round_shares.0, self.consensus.synced_sequence_number());
        shares.retain(|_, it| {
            while let Some((_, weight)) = it.rounds.pop_front_if(|round| round.0 <= synced) {
                it.weight -= weight;
            }
            it.weight > 0
        });
        if shares.get(&from).is_some_and(|it| it.weight >= SHARE) {
            return;
        }
        let held = self.unsynced_votes.len();
        self.vote(from, round, now, out);
        if let Some(&(sequence_number, ..)) = self.unsynced_votes.get(held) {
            let (it, weight) = (
                self.round_shares.0.entry(from).or_default(),
                Tips::weight_of(advances.len()).max(LIGHTEST),
            );
            it.rounds.push_back((sequence_number, weight));
            it.weight += weight;
        }
    }
}
