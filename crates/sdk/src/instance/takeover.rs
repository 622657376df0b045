//! Taking a volume from an owner that writes faster than a boot can claim.
//!
//! A claim names the head, so it loses to any write that lands first. A boot whose disk keeps
//! receiving the owner's writes fences the owner instead, and then claims a head that stands still.
//! A copy that does not grow never fences, so a stale clone cannot disturb the owner. One that lags is
//! waited for: the boot keeps the heads that it reads, and checks the copy against each as it gets there.

use crate::format::chain::counter_of;
use std::cmp::Ordering;
use std::collections::BTreeMap;
use tallyguard_protocol::record::Record;

/// A copy that was still being made when the boot began can grow once, and then stop.
const GAINS_TO_FENCE: u32 = 2;
/// How often a disk that has not grown is given more time. The pauses double from one tick.
const PAUSES: u32 = 3;
const PAUSES_AFTER_FENCING: u32 = 5;

#[derive(Default)]
pub(super) struct Takeover {
    /// For how many ticks a disk that lags is waited for.
    patience: u64,
    /// The ticks since a head was last verified, or since the disk last grew after the fence.
    waited: u64,
    /// The mesh's last write when the boot began.
    first_head: Option<u64>,
    /// The mesh's last answer, which may be later than the head that the disk is checked against.
    latest: Option<Record>,
    /// The present owner's heads that the disk has neither passed nor been checked at, by their writes.
    heads: BTreeMap<u64, Record>,
    /// How many answers in a row have had a new write.
    moves: u32,
    pub head_has_moved: bool,
    /// The last write that the disk held at the previous look.
    sealed: Option<u64>,
    /// How far that look verified. A checkpoint without its log raises only `sealed`.
    reached: u64,
    /// That look verified its head.
    is_verified: bool,
    /// How the disk's last write compared with the mesh's at that look.
    lead: Option<Ordering>,
    /// Looks that found a sound chain, longer than before and past the first head.
    gains: u32,
    looks_without_growth: u32,
    has_fenced: bool,
}

impl Takeover {
    pub fn new(patience: u64) -> Self {
        Self { patience, ..Self::default() }
    }

    pub fn note_head(&mut self, head: &Record) {
        let last_write = counter_of(head.digest);
        self.head_has_moved |= *self.first_head.get_or_insert(last_write) != last_write;
        self.heads.retain(|_, it| (it.epoch, it.owner) == (head.epoch, head.owner));
        self.heads.insert(last_write, *head);
        let moved = self.latest.replace(*head).is_some_and(|it| it.digest != head.digest);
        self.moves = if moved { self.moves + 1 } else { 0 };
    }

    pub fn note_disk(&mut self, head: &Record, sealed: u64, whole_to: Option<u64>) {
        let wanted = counter_of(head.digest);
        self.is_verified = whole_to >= Some(wanted);
        self.lead = self.latest.map(|latest| sealed.cmp(&counter_of(latest.digest)));
        self.heads.retain(|&write, _| write > sealed || write == sealed && write != wanted);
        let reached = std::mem::replace(&mut self.reached, whole_to.unwrap_or(sealed));
        let Some(before) = self.sealed.replace(sealed) else { return };
        if sealed > before {
            self.looks_without_growth = 0;
            self.gains += u32::from(whole_to > Some(reached) && whole_to > self.first_head);
        } else {
            self.looks_without_growth += 1;
        }
        if self.is_verified || self.has_stopped_the_head() && sealed > before {
            self.waited = 0;
        }
    }

    /// After the fence only pauses count, or one slow load could leave the volume with no owner.
    pub fn note_check_time(&mut self, ticks: u64) {
        self.waited += if self.has_fenced { 0 } else { ticks };
    }

    /// The volume has had no owner since this boot's fence.
    pub fn has_stopped_the_head(&self) -> bool {
        self.has_fenced && self.latest.is_some_and(|it| it.owner.is_none())
    }

    /// Whether a disk that could not show its head may yet show one. Looking again costs no attempt.
    pub fn waits_for_disk(&self) -> bool {
        !self.is_verified && self.is_catching_up()
    }

    fn is_catching_up(&self) -> bool {
        let follows = self.lead == Some(Ordering::Less) && self.has_pauses_left();
        self.waited < self.patience && (follows || self.has_stopped_the_head() && !self.is_verified)
    }

    fn has_pauses_left(&self) -> bool {
        let pauses = if self.has_fenced { PAUSES_AFTER_FENCING } else { PAUSES };
        self.head_has_moved && self.looks_without_growth < pauses
    }

    /// The head to check next, given the `latest`, and how many ticks the disk first gets to catch up.
    /// Those are None if it has been given up on, or has not been refused.
    pub fn next_check(&mut self, latest: Record, is_refused: bool) -> (Record, Option<u32>) {
        let waits = self.is_catching_up();
        let oldest = self.heads.values().next().filter(|_| waits);
        let head = oldest.copied().unwrap_or(latest);
        // A pause would only let the owner remove the head's files.
        let is_there =
            self.lead == Some(Ordering::Greater) || self.sealed == Some(counter_of(head.digest));
        let doublings = self.looks_without_growth.min(PAUSES_AFTER_FENCING - 1);
        let ticks = if is_there && doublings == 0 { 0 } else { 1 << doublings };
        self.waited += u64::from(ticks.max(1));
        (head, (waits || is_refused && self.has_pauses_left()).then_some(ticks))
    }

    fn may_fence(&self) -> bool {
        !self.has_fenced && self.latest.is_some_and(|it| it.owner.is_some())
    }

    /// Whether `head` is already old, or an owner that may yet be fenced wrote in both of the last rounds.
    pub fn is_outrun(&self, head: &Record) -> bool {
        self.latest != Some(*head) || self.moves >= 2 && self.may_fence()
    }

    /// Call it after an attempt that failed. A boot fences at most once.
    pub fn decide_to_fence(&mut self) -> bool {
        let fences = self.gains >= GAINS_TO_FENCE && self.head_has_moved && self.may_fence();
        if fences {
            (self.has_fenced, self.waited) = (true, 0);
        }
        fences
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::chain::labelled;

    /// The pause after two refused looks, at heads 10 and 20, of which the second found write `sealed`.
    fn pause_after(sealed: u64) -> Option<u32> {
        let head = |write| Record { digest: labelled(write, blake3::hash(b"")), ..Record::UNBORN };
        let mut takeover = Takeover::new(100);
        for (write, sealed) in [(10, 5), (20, sealed)] {
            takeover.note_head(&head(write));
            takeover.note_disk(&head(write), sealed, None);
        }
        takeover.note_head(&head(30));
        takeover.next_check(head(30), true).1
    }

    #[test]
    fn only_a_disk_that_may_lack_the_next_head_gets_a_pause() {
        assert_eq!([5, 15, 20, 25].map(pause_after), [Some(2), Some(1), Some(1), Some(0)]);
    }
}
