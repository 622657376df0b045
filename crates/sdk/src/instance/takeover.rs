//! Taking a volume from an owner that writes faster than a boot can claim.
//!
//! A claim names the head, so it loses to any write that lands first. A boot whose disk keeps
//! receiving the owner's writes fences the owner instead, and then claims a head that stands still.
//! A copy that lags or does not grow never fences, so a stale clone cannot disturb the owner.

use crate::format::chain::counter_of;
use tallyguard_protocol::record::Record;

/// A copy that was still being made when the boot began can grow once, and then stop.
const HEADS_TO_FENCE: u32 = 2;

#[derive(Default)]
pub(super) struct Takeover {
    head: Option<Record>,
    /// How many answers in a row have had a new write.
    moves: u32,
    pub head_has_moved: bool,
    /// The last write that the disk held at the previous look.
    sealed: u64,
    /// The new heads that the disk has grown to hold, since it last lacked one.
    held: u32,
    /// How many it has lacked. A copy that lags can have a few in a row by luck, so it must hold as many.
    lacked: u32,
    /// The last look verified a state at its head, or past it.
    is_verified: bool,
    has_fenced: bool,
}

impl Takeover {
    pub fn note_head(&mut self, head: &Record) {
        let moved = self.head.replace(*head).is_some_and(|it| it.digest != head.digest);
        self.moves = if moved { self.moves.saturating_add(1) } else { 0 };
        self.head_has_moved |= moved;
        self.is_verified = false;
    }

    pub fn note_disk(&mut self, head: &Record, sealed: u64, is_verified: bool) {
        let has_grown = std::mem::replace(&mut self.sealed, sealed) < sealed;
        self.is_verified = is_verified;
        if sealed < counter_of(head.digest) {
            (self.held, self.lacked) = (0, self.lacked.saturating_add(1));
        } else if is_verified && has_grown && self.moves > 0 {
            self.held = self.held.saturating_add(1);
        }
    }

    fn may_fence(&self) -> bool {
        !self.has_fenced && self.head.is_some_and(|it| it.owner.is_some())
    }

    /// Whether an owner that may yet be fenced wrote in both of the last rounds.
    pub fn is_outrun(&self) -> bool {
        self.moves >= 2 && self.may_fence()
    }

    /// Call it after an attempt that failed. A boot fences at most once.
    pub fn decide_to_fence(&mut self) -> bool {
        let fences =
            self.is_verified && self.held >= HEADS_TO_FENCE.max(self.lacked) && self.may_fence();
        self.has_fenced |= fences;
        fences
    }
}
