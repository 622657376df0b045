//! Finds damaged segments, reports them, and notices when they have been replaced.
//!
//! Memory does not have a segment's data, so no healing can write it afresh. A successor removes segments
//! too, so damage is reported only once the mesh has named this instance as the owner since it was found.
//! A check stays in the queue until the disk has given its verdict.

use super::super::bare::BareInstance;
use crate::disk::{DiskOp, FileName, News, SegmentDepth};
use crate::segment::Runs;
use std::collections::{BTreeMap, VecDeque};
use tallyguard_layout::Listed;
use tallyguard_protocol::planted::Bug;

#[derive(Clone, Copy, PartialEq, Eq)]
enum CheckReason {
    /// The boot did not hash the segment.
    Unread,
    /// It is one of those that come each minute.
    Routine,
    /// The same, but the disk could not carry it out. The next minute's take its place.
    Overdue,
    /// The disk notes which segments are lost as it checks them, so even a close waits for this.
    Loss,
}

struct QueuedCheck {
    reason: CheckReason,
    depth: SegmentDepth,
    segments: Vec<Listed>,
}

#[derive(Default)]
pub(super) struct SegmentScrub {
    /// Stores check their own files.
    has_copies: bool,
    /// With the request whose answer confirms each, until that has come.
    damaged: BTreeMap<FileName, Option<u64>>,
    due: VecDeque<QueuedCheck>,
    /// The one that is outstanding.
    asked: Option<QueuedCheck>,
    /// The last segment that the slow pass has hashed.
    reached: Option<FileName>,
    /// The host has yet to hear what the segments that the boot did not hash are like.
    owes_a_verdict: bool,
    is_closing: bool,
    pub news: VecDeque<News>,
}

impl SegmentScrub {
    pub fn new(has_copies: bool, is_unread: bool, runs: &Runs) -> Self {
        let (reason, depth) = (CheckReason::Unread, SegmentDepth::Hash);
        let owes_a_verdict = is_unread && !has_copies;
        let unread = runs.files().filter(|_| owes_a_verdict);
        let due = unread.map(|it| QueuedCheck { reason, depth, segments: vec![it] }).collect();
        Self { has_copies, owes_a_verdict, due, ..Self::default() }
    }

    pub fn suspect(&mut self, file: FileName, bare: &mut BareInstance) {
        self.damaged.entry(file).or_insert_with(|| Some(bare.ask_who_owns()));
    }

    pub fn note_confirmed(&mut self, confirmed: Option<u64>, runs: &Runs) {
        let mut reported = Vec::new();
        for (&file, request) in &mut self.damaged {
            let is_confirmed = |serial: &mut u64| {
                confirmed >= Some(*serial) || Bug::ReportsDamageUnconfirmed.is_planted()
            };
            reported.extend(request.take_if(is_confirmed).map(|_| file));
        }
        if !reported.is_empty() {
            self.news.extend(reported.iter().copied().map(News::SegmentIsDamaged));
            self.look_for_losses(runs.files().filter(|it| reported.contains(&it.file)));
        }
    }

    fn look_for_losses(&mut self, segments: impl Iterator<Item = Listed>) {
        let (reason, depth) = (CheckReason::Loss, SegmentDepth::Length);
        let segments = Vec::from_iter(segments);
        if !self.has_copies && !segments.is_empty() {
            self.due.push_front(QueuedCheck { reason, depth, segments });
        }
    }

    /// It makes no check from now on, but for one that every segment is still there.
    pub fn close(&mut self, runs: &Runs) {
        if !std::mem::replace(&mut self.is_closing, true) {
            (self.due, self.owes_a_verdict) = (VecDeque::new(), false);
            self.look_for_losses(runs.files());
        }
    }

    pub fn holds_up_a_close(&self) -> bool {
        self.is_closing && !self.due.is_empty()
    }

    /// Looks at every segment's length, and hashes the damaged ones and one more. Returns whether merges
    /// should try the damaged ones again at once.
    pub fn plan(&mut self, runs: &Runs) -> bool {
        if self.has_copies {
            return !std::mem::take(&mut self.damaged).is_empty();
        }
        let reason = CheckReason::Routine;
        if !self.is_closing && self.due.iter().all(|it| it.reason != reason) {
            self.due.retain(|it| it.reason != CheckReason::Overdue);
            let mut all = Vec::from_iter(runs.files());
            all.sort_unstable_by_key(|it| it.file);
            self.damaged.retain(|file, _| all.binary_search_by_key(file, |it| it.file).is_ok());
            let next = all.iter().find(|it| Some(it.file) > self.reached).or(all.first());
            self.reached = next.map(|it| it.file);
            let (damaged, sound) = all.iter().partition(|it| self.damaged.contains_key(&it.file));
            let checks = [
                (SegmentDepth::Length, sound),
                (SegmentDepth::Hash, damaged),
                (SegmentDepth::Rehash, Vec::from_iter(next.copied())),
            ];
            for (depth, segments) in checks.into_iter().rev().filter(|it| !it.1.is_empty()) {
                self.due.push_front(QueuedCheck { reason, depth, segments });
            }
        }
        false
    }

    pub fn next_check(&mut self, runs: &Runs) -> Option<DiskOp> {
        if self.owes_a_verdict && self.due.iter().all(|it| it.reason != CheckReason::Unread) {
            self.owes_a_verdict = false;
            self.news.push_back(News::Scrubbed { are_sound: self.damaged.is_empty() });
        }
        let check = self.asked.insert(self.due.pop_front()?);
        // A merge may have replaced some since, and has checked all that it read.
        let mut in_use = Vec::from_iter(runs.files().map(|it| it.file));
        in_use.sort_unstable();
        check.segments.retain(|it| in_use.binary_search(&it.file).is_ok());
        Some(DiskOp::CheckSegments { segments: check.segments.clone(), depth: check.depth })
    }

    /// The check is asked for again.
    pub fn check_is_unfinished(&mut self) {
        let wanted =
            self.asked.take().filter(|it| !self.is_closing || it.reason == CheckReason::Loss);
        wanted.into_iter().for_each(|check| self.due.push_front(check));
    }

    /// The check is asked for again after the others, so that one unreadable file hides no damaged one.
    pub fn check_failed(&mut self) {
        let Some(mut check) = self.asked.take().filter(|_| !self.is_closing) else { return };
        if check.reason == CheckReason::Routine {
            check.reason = CheckReason::Overdue;
        }
        self.due.push_back(check);
    }

    /// Returns whether a damaged segment has been replaced.
    pub fn check_done(&mut self, unsound: &[FileName], bare: &mut BareInstance) -> bool {
        let Some(QueuedCheck { depth, segments, .. }) = self.asked.take() else { return false };
        unsound.iter().for_each(|&file| self.suspect(file, bare));
        let hashed = segments.iter().map(|it| it.file).filter(|_| depth != SegmentDepth::Length);
        self.note_sound(hashed.filter(|file| !unsound.contains(file)))
    }

    /// Returns whether any of them had been damaged.
    pub fn note_sound(&mut self, sound: impl Iterator<Item = FileName>) -> bool {
        let repaired = Vec::from_iter(sound.filter(|file| self.damaged.remove(file).is_some()));
        self.news.extend(repaired.iter().copied().map(News::SegmentIsSound));
        !repaired.is_empty()
    }
}
