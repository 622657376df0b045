//! Which segments an inventory lists beside those of the runs, and when a replaced one may be removed.
//!
//! A store deletes what the head does not list. So a replaced segment stays listed while it has readers,
//! and its file stays until a record that does not list it has been acked.

use crate::disk::FileName;
use crate::segment::{RetiredSegment, Runs};
use std::collections::{BTreeSet, VecDeque};
use tallyguard_layout::Listed;
use tallyguard_protocol::planted::Bug;

#[derive(Default)]
pub(super) struct SegmentListing {
    retired: Vec<RetiredSegment>,
    /// How many of those had readers when the last inventory was made. They come first.
    held: usize,
    /// What those that still had readers took, when that was last looked at.
    pub held_bytes: u64,
    /// An earlier launch listed these for its readers.
    inherited: Vec<Listed>,
    /// There is a whole segment that no record has listed yet.
    pub has_unlisted: bool,
    /// A merge has landed since the last inventory.
    is_outdated: bool,
    /// The counter of each inventory that is not yet acked, and the files that it dropped.
    unacked: VecDeque<(u64, Vec<FileName>)>,
    /// The counter of the last inventory that added a segment.
    added_at: u64,
    /// No head can need these.
    pub dead: Vec<FileName>,
}

impl SegmentListing {
    /// `listed` are the segments of the head's inventory.
    pub fn new(listed: &[Listed], runs: &Runs) -> Self {
        let in_runs = BTreeSet::from_iter(runs.files().map(|it| it.file));
        let inherited = listed.iter().filter(|it| !in_runs.contains(&it.file));
        Self { inherited: inherited.copied().collect(), ..Self::default() }
    }

    pub fn note_merge(&mut self, retired: Vec<RetiredSegment>) {
        if Bug::RemovesSegmentsBeforeTheAck.is_planted() {
            self.dead.extend(retired.iter().map(|it| it.listed().file));
        }
        self.retired.extend(retired);
        self.is_outdated = true;
    }

    pub fn is_outdated(&self) -> bool {
        self.is_outdated
    }

    pub fn has_readers(&self) -> bool {
        self.held > 0
    }

    /// Readers end unseen.
    pub fn look_at_readers(&mut self) {
        let read = self.retired[..self.held].iter().filter(|it| it.has_readers());
        self.held_bytes = read.clone().map(|it| it.listed().length).sum();
        self.is_outdated |= read.count() < self.held;
    }

    /// The segments for the inventory of the record that ends at `counter`.
    pub fn list_at(&mut self, counter: u64, runs: &Runs) -> impl Iterator<Item = Listed> {
        let is_unread =
            |it: &mut RetiredSegment| !it.has_readers() || Bug::UnlistsUnderAReader.is_planted();
        let unread = self.retired.extract_if(.., is_unread).map(|it| it.listed());
        let dropped = unread.chain(self.inherited.drain(..)).map(|it| it.file).collect();
        self.unacked.push_back((counter, dropped));
        if std::mem::take(&mut self.has_unlisted) {
            self.added_at = counter;
        }
        (self.held, self.is_outdated) = (self.retired.len(), false);
        self.look_at_readers();
        runs.files().chain(self.retired.iter().map(RetiredSegment::listed))
    }

    pub fn is_all_listed_at(&self, counter: u64) -> bool {
        !self.has_unlisted && self.added_at <= counter
    }

    pub fn note_acked(&mut self, acked: u64) {
        while let Some((_, dropped)) = self.unacked.pop_front_if(|it| it.0 <= acked) {
            self.dead.extend(dropped);
        }
    }

    pub fn unacked_inventories(&self) -> usize {
        self.unacked.len()
    }

    /// Whether nothing waits to be recorded, acked or removed.
    pub fn is_settled(&self) -> bool {
        !self.is_outdated && self.unacked.is_empty() && self.dead.is_empty()
    }

    /// Every segment of this volume that may be on the disk.
    pub fn all(self, runs: &Runs) -> impl Iterator<Item = FileName> {
        let retired = Vec::from_iter(self.retired.iter().map(RetiredSegment::listed));
        let listed = runs.files().chain(retired).chain(self.inherited).map(|it| it.file);
        listed.chain(self.unacked.into_iter().flat_map(|it| it.1)).chain(self.dead)
    }
}
