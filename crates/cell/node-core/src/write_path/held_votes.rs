//! The votes that wait for the disk, and how much of its backlog each other coordinator may take.
//!
//! A voter whose backlog is full serves nobody, and a host with a fast clock can have its node
//! repeat rounds as fast as its links carry them.

use crate::quorum::{Tips, Vote};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tallyguard_protocol::ids::MemberId;

/// A minority's shares fill less than the backlog, even if each tip comes with its guards.
const SHARE: usize = 4 << 20;
/// The backlog also has a limit on the number of its writes.
const LIGHTEST: usize = 1 << 10;

#[derive(Default)]
pub(super) struct HeldVotes {
    votes: VecDeque<HeldVote>,
    /// The weight of each coordinator's rounds among those.
    shares: BTreeMap<MemberId, usize>,
}

pub(super) struct HeldVote {
    /// The write of the log that it waits for.
    pub sequence_number: u64,
    pub since: Duration,
    pub coordinator: MemberId,
    pub vote: Vote,
    pub advances: usize,
}

impl HeldVote {
    fn weight(&self) -> usize {
        Tips::weight_of(self.advances).max(LIGHTEST)
    }
}

impl HeldVotes {
    pub fn has_room_for(&self, coordinator: MemberId) -> bool {
        self.shares.get(&coordinator).is_none_or(|&weight| weight < SHARE)
    }

    pub fn hold(&mut self, held: HeldVote) {
        *self.shares.entry(held.coordinator).or_default() += held.weight();
        self.votes.push_back(held);
    }

    /// The oldest vote, if the disk stands behind it.
    pub fn release(&mut self, synced: u64) -> Option<HeldVote> {
        let held = self.votes.pop_front_if(|held| held.sequence_number <= synced)?;
        let share = self.shares.get_mut(&held.coordinator).expect("each held vote has a share");
        *share -= held.weight();
        if *share == 0 {
            self.shares.remove(&held.coordinator);
        }
        Some(held)
    }
}
