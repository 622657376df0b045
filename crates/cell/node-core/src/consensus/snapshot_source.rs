//! Whose snapshot a member takes, when it is too far behind for entries.
//!
//! The leader sends one unasked. But its link may be cut, and its host may slow the transfer or
//! restart it for ever. So a sender keeps its turn only by delivering, and the member then asks the
//! next peer. The member judges by its own clock, and only progress depends on it.

use super::TICK;
use crate::round_trip::{RoundTrip, Timeout};
use std::time::Duration;
use tallyguard_protocol::ids::MemberId;

/// What a sender has in which to begin, and then what its first part earns it.
const TO_BEGIN: Timeout = Timeout { millis: 200, round_trips: 1 };
const HEAD_START: Duration = Duration::from_secs(1);
/// What each megabyte earns. That is a little more than the pace below which a learner is evicted.
const PER_MEGABYTE: Duration = Duration::from_millis(200);
const MOST_SAVED: Duration = Duration::from_secs(3);
/// Each sender that was too slow doubles what the next earns, since the network may be slow for all.
const MAX_DOUBLINGS: u32 = 4;

#[derive(Default)]
pub(crate) struct SnapshotSource {
    /// An index that a peer had applied. All else is forgotten once this member has it too.
    target: u64,
    asked: Option<MemberId>,
    /// Whose transfer is under way.
    sender: Option<MemberId>,
    has_begun_again: bool,
    time_left: Duration,
    slow_senders: u32,
}

impl SnapshotSource {
    /// A peer that is asked may have no snapshot to send, so until it begins any other's will do.
    /// With no peer to ask, nothing would end a sender's turn, so it has none.
    pub fn accepts(&self, from: MemberId) -> bool {
        self.sender.is_none_or(|sender| sender == from)
            || self.asked == Some(from)
            || self.target == 0
    }

    /// A part or a patch has come, which stands for about a megabyte.
    pub fn note_part(&mut self, from: MemberId, is_first: bool) {
        if is_first {
            self.has_begun_again = self.sender.replace(from) == Some(from);
            self.time_left = self.time_left.max(HEAD_START);
        }
        self.note_bytes(1 << 20);
    }

    /// Entries count too, or a member that gains on its peers would ask for a snapshot.
    pub fn note_bytes(&mut self, bytes: usize) {
        let earned = PER_MEGABYTE * (bytes << self.slow_senders >> 10) as u32 / 1024;
        self.time_left = (self.time_left + earned).min(MOST_SAVED);
    }

    /// A sender that has stopped loses the time that it has saved. Once one has been too slow, the
    /// next may be silent only because each part takes so long.
    pub fn note_silence(&mut self, is_silent: impl Fn(MemberId) -> bool) {
        if self.slow_senders == 0 && self.sender.is_some_and(is_silent) {
            self.time_left = Duration::ZERO;
        }
    }

    /// Call once a tick, with how far each peer that could be asked has applied. Returns the peer
    /// to ask for a snapshot now. While no other peer `is_prompt`, the sender is not to blame.
    pub fn tick(
        &mut self,
        committed: u64,
        peers: impl Iterator<Item = (MemberId, u64)> + Clone,
        is_prompt: impl Fn(MemberId) -> bool,
        round_trip: RoundTrip,
    ) -> Option<MemberId> {
        let to_begin = TO_BEGIN.at(round_trip);
        if committed >= self.target {
            let target = peers.map(|(_, applied)| applied).max().unwrap_or(0);
            // A blank member may get its first part before it has heard its peers.
            let kept = if committed == 0 { std::mem::take(self) } else { Self::default() };
            *self = Self { target, time_left: kept.time_left.max(to_begin), ..kept };
            return None;
        }
        let ahead = peers.filter(|&(peer, applied)| applied > committed && is_prompt(peer));
        let mut ahead = ahead.map(|(peer, _)| peer);
        let next = ahead.clone().find(|&peer| Some(peer) > self.asked).or(ahead.next())?;
        self.time_left = self.time_left.saturating_sub(TICK);
        if !self.time_left.is_zero() && !self.has_begun_again {
            return None;
        }
        let slow_senders =
            (self.slow_senders + u32::from(self.sender.is_some())).min(MAX_DOUBLINGS);
        let (target, asked, time_left) = (self.target, Some(next), to_begin * (1 << slow_senders));
        *self = Self { target, asked, time_left, slow_senders, ..Self::default() };
        asked
    }
}
