//! Taking a volume from an owner that writes faster than a boot can claim.
//!
//! A claim names the head, so it loses to any write that lands first. A boot whose disk keeps
//! receiving the owner's writes fences the owner instead, and then claims a head that stands still.
//! A copy that does not grow never fences, so a stale clone cannot disturb the owner.

use crate::format::chain::counter_of;
use tallyguard_protocol::record::Record;

/// A copy that was still being made when the boot began can grow once, and then stop.
const GAINS_TO_FENCE: u32 = 2;
/// How often a disk that has not grown is given more time. The pauses double from one tick.
const PAUSES: u32 = 3;
const PAUSES_AFTER_FENCING: u32 = 5;

#[derive(Default)]
pub(super) struct Takeover {
    /// The mesh's last write when the boot began.
    first_head: Option<u64>,
    head_has_moved: bool,
    /// The last write that the disk held at the previous look.
    sealed: Option<u64>,
    /// How far that look verified. A checkpoint without its log raises only `sealed`.
    reached: u64,
    /// Looks that found a sound chain, longer than before and past the first head.
    gains: u32,
    looks_without_growth: u32,
    /// At the last look it had gone past the head.
    pub disk_is_ahead: bool,
    has_fenced: bool,
}

impl Takeover {
    pub fn note_head(&mut self, head: &Record) {
        let last_write = counter_of(head.digest);
        self.head_has_moved |= *self.first_head.get_or_insert(last_write) != last_write;
    }

    pub fn note_disk(&mut self, sealed: u64, whole_to: Option<u64>) {
        let reached = std::mem::replace(&mut self.reached, whole_to.unwrap_or(sealed));
        let Some(before) = self.sealed.replace(sealed) else { return };
        if sealed > before {
            self.looks_without_growth = 0;
            self.gains += u32::from(whole_to > Some(reached) && whole_to > self.first_head);
        } else {
            self.looks_without_growth += 1;
        }
    }

    /// How many ticks a disk that could not show the head gets to catch up, if any.
    pub fn pause(&self) -> Option<u32> {
        let pauses = if self.has_fenced { PAUSES_AFTER_FENCING } else { PAUSES };
        let is_worth_it = self.head_has_moved && self.looks_without_growth < pauses;
        // A pause would only let the owner remove the head's files.
        let keeps_up = self.disk_is_ahead && self.looks_without_growth == 0;
        is_worth_it.then(|| if keeps_up { 0 } else { 1 << self.looks_without_growth })
    }

    /// Whether the disk still gains on a head that this boot has stopped, which must come to an end.
    pub fn is_catching_up(&self, head: &Record) -> bool {
        self.has_fenced && head.owner.is_none() && self.looks_without_growth == 0
    }

    /// Call it after an attempt that failed. A boot fences at most once.
    pub fn decide_to_fence(&mut self, head: &Record) -> bool {
        let is_outrun = self.gains >= GAINS_TO_FENCE && self.head_has_moved && head.owner.is_some();
        let fences = is_outrun && !self.has_fenced;
        self.has_fenced |= fences;
        fences
    }
}
