//! Finds damaged segments, reports them, and notices when they have been replaced.
//!
//! Memory does not have a segment's data, so no healing can write it afresh. A successor removes segments
//! too, so damage is reported only once the mesh has named this instance as the owner since it was found.

use super::super::bare::BareInstance;
use crate::disk::{DiskOp, FileName, News, SegmentDepth};
use crate::segment::Runs;
use std::collections::{BTreeMap, VecDeque};
use tallyguard_layout::Listed;
use tallyguard_protocol::planted::Bug;

#[derive(Default)]
pub(super) struct SegmentScrub {
    /// Stores check their own files.
    has_copies: bool,
    /// With the request whose answer confirms each, until that has come.
    damaged: BTreeMap<FileName, Option<u64>>,
    /// The checks that are due, in order.
    due: VecDeque<(SegmentDepth, Vec<Listed>)>,
    /// The one that is outstanding.
    asked: Option<(SegmentDepth, Vec<Listed>)>,
    /// The last segment that the slow pass has hashed.
    reached: Option<FileName>,
    /// The boot did not hash these. They are hashed one after another, with no rests.
    unread: Option<Vec<Listed>>,
    pub news: VecDeque<News>,
}

impl SegmentScrub {
    pub fn new(has_copies: bool, is_unread: bool, runs: &Runs) -> Self {
        let unread = (is_unread && !has_copies).then(|| runs.files().collect());
        Self { has_copies, unread, ..Self::default() }
    }

    pub fn suspect(&mut self, file: FileName, bare: &mut BareInstance) {
        self.damaged.entry(file).or_insert_with(|| Some(bare.ask_who_owns()));
    }

    pub fn note_confirmed(&mut self, confirmed: Option<u64>) {
        for (&file, request) in &mut self.damaged {
            let is_confirmed = |serial: &mut u64| {
                confirmed >= Some(*serial) || Bug::ReportsDamageUnconfirmed.is_planted()
            };
            self.news.extend(request.take_if(is_confirmed).map(|_| News::SegmentIsDamaged(file)));
        }
    }

    /// Looks at every segment's length, and hashes the damaged ones and one more. Returns whether merges
    /// should try the damaged ones again at once.
    pub fn plan(&mut self, runs: &Runs) -> bool {
        if self.has_copies {
            return !std::mem::take(&mut self.damaged).is_empty();
        }
        if self.due.is_empty() {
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
            self.due.extend(checks.into_iter().filter(|it| !it.1.is_empty()));
        }
        false
    }

    pub fn next_check(&mut self, runs: &Runs) -> Option<DiskOp> {
        if self.due.is_empty() {
            match self.unread.as_mut()?.pop() {
                Some(next) => self.due.push_back((SegmentDepth::Hash, vec![next])),
                None => {
                    self.unread = None;
                    self.news.push_back(News::Scrubbed { are_sound: self.damaged.is_empty() });
                }
            }
        }
        let (depth, mut segments) = self.due.pop_front()?;
        // A merge may have replaced some since, and has checked all that it read.
        let mut in_use = Vec::from_iter(runs.files().map(|it| it.file));
        in_use.sort_unstable();
        segments.retain(|it| in_use.binary_search(&it.file).is_ok());
        self.asked = Some((depth, segments.clone()));
        Some(DiskOp::CheckSegments { segments, depth })
    }

    /// The check is asked for again.
    pub fn check_is_unfinished(&mut self) {
        self.asked.take().into_iter().for_each(|check| self.due.push_front(check));
    }

    /// Returns whether a damaged segment has been replaced.
    pub fn check_done(&mut self, unsound: &[FileName], bare: &mut BareInstance) -> bool {
        let Some((depth, segments)) = self.asked.take() else { return false };
        unsound.iter().for_each(|&file| self.suspect(file, bare));
        let hashed = segments.iter().map(|it| it.file).filter(|_| depth != SegmentDepth::Length);
        let sound = hashed.filter(|file| !unsound.contains(file));
        let repaired = Vec::from_iter(sound.filter(|file| self.damaged.remove(file).is_some()));
        self.news.extend(repaired.iter().copied().map(News::SegmentIsSound));
        !repaired.is_empty()
    }
}
