//! Getting committed entries from any member, when the leader is slow to bring them.
//!
//! Members tell each other at once how far they have applied. A voter that stays behind one of them
//! asks for the difference. The voter itself chooses whom to ask, and moves on to the next within
//! milliseconds, so no other node's host can keep it behind.

use crate::round_trip::{RoundTrip, Timeout};
use std::collections::BTreeMap;
use std::time::Duration;
use tallyguard_protocol::ids::MemberId;

/// How long the leader, and then each peer that is asked, has before the next is asked.
const ASK_AFTER: Duration = Duration::from_millis(4);
/// A voter that has been behind for this long without gaining an entry is stuck.
const STUCK_AFTER: Timeout = Timeout { millis: 200, round_trips: 1 };
/// A peer that asks again for what it was sent within this time gets nothing.
const REPEAT_AFTER: Timeout = Timeout { millis: 100, round_trips: 1 };

/// An index that a peer had applied and this voter had not.
struct Gap {
    index: u64,
    asks: usize,
    next_ask: Duration,
    last_gain: Duration,
}

#[derive(Default)]
pub(crate) struct CatchUp {
    /// The last entry that each peer was sent, and when.
    sent: BTreeMap<MemberId, (u64, Duration)>,
    gap: Option<Gap>,
    committed: u64,
    /// The last peer that brought anything new. It is asked first.
    helper: Option<MemberId>,
    pub round_trip: RoundTrip,
}

impl CatchUp {
    /// The peer to ask now for the entries after `committed`, if any. `applied` says how far
    /// each of those that can be asked has come.
    pub fn next_ask(
        &mut self,
        committed: u64,
        applied: impl Iterator<Item = (MemberId, u64)> + Clone,
        now: Duration,
    ) -> Option<MemberId> {
        let has_gained = std::mem::replace(&mut self.committed, committed) < committed;
        let ahead = || applied.clone().filter(|&(_, applied)| applied > committed);
        let furthest = ahead().map(|(_, applied)| applied).max();
        self.gap.take_if(|gap| gap.index <= committed || furthest.is_none());
        let first = Gap { index: furthest?, asks: 0, next_ask: now + ASK_AFTER, last_gain: now };
        let gap = self.gap.get_or_insert(first);
        if has_gained {
            gap.last_gain = now;
        }
        if now < gap.next_ask {
            return None;
        }
        let peers: Vec<MemberId> = ahead().map(|(peer, _)| peer).collect();
        let helper = peers.iter().position(|&peer| Some(peer) == self.helper).unwrap_or(0);
        let peer = peers[(helper + gap.asks) % peers.len()];
        gap.asks += 1;
        gap.next_ask =
            now + ASK_AFTER.max((now - gap.last_gain) / 4).min(REPEAT_AFTER.at(self.round_trip));
        Some(peer)
    }

    pub fn next_wake(&self) -> Option<Duration> {
        self.gap.as_ref().map(|gap| gap.next_ask)
    }

    /// `peer` has brought new entries, and is asked at once for any more.
    pub fn helped_by(&mut self, peer: MemberId) {
        self.helper = Some(peer);
        if let Some(gap) = &mut self.gap {
            gap.asks = 0;
            gap.next_ask = Duration::ZERO;
        }
    }

    pub fn is_behind(&self) -> bool {
        self.gap.is_some()
    }

    pub fn is_stuck(&self, now: Duration) -> bool {
        self.gap.as_ref().is_some_and(|gap| now - gap.last_gain >= STUCK_AFTER.at(self.round_trip))
    }

    /// Whether the entry after `index` is already on its way to `peer`.
    pub fn has_just_sent(&self, peer: MemberId, index: u64, now: Duration) -> bool {
        self.sent.get(&peer).is_some_and(|&(through, at)| {
            index < through && now - at < REPEAT_AFTER.at(self.round_trip)
        })
    }

    pub fn sent(&mut self, peer: MemberId, through: u64, now: Duration) {
        self.sent.retain(|_, &mut (_, at)| now - at < REPEAT_AFTER.at(self.round_trip));
        self.sent.insert(peer, (through, now));
    }
}
