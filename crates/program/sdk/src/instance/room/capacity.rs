//! How much a volume's files may take in all: what they take now, and the room that its disk reports.
//!
//! The disk measures while the files change. So an answer only gives bounds, and the capacity stays as it is
//! while it lies within them.

use crate::disk::{DiskOp, DiskReply, DiskResult, FileName, Lane};
use std::collections::BTreeMap;

const MOST_UNANSWERED: u64 = 2 << 20;

/// What a lane's outstanding operation does to the files.
#[derive(Default)]
enum SizeChange {
    #[default]
    None,
    Adding(u64),
    Removing(Vec<FileName>, u64),
}

#[derive(Default)]
pub(in crate::instance) struct DiskCapacity {
    /// None until the disk has answered, and if it cannot tell.
    bytes: Option<u64>,
    lengths: BTreeMap<FileName, u64>,
    /// What the last appends have added to one file, and `lengths` lacks. The map would cost each a miss of the cache.
    latest: Option<(FileName, u64)>,
    /// With the appends and without the removals that are under way.
    used: u64,
    changes: [SizeChange; 3],
    /// The least and the most that the files have taken since the open question.
    bounds: (u64, u64),
    /// What has been appended since the last question.
    pub unasked: u64,
    is_stale: bool,
    /// How many times the disk has been asked, has answered, and must answer before the last removal shows.
    asked: u64,
    answered: u64,
    shows_removal: u64,
}

impl DiskCapacity {
    pub fn new(files: impl Iterator<Item = (FileName, u64)>) -> Self {
        let lengths = BTreeMap::from_iter(files);
        Self { used: lengths.values().sum(), lengths, is_stale: true, ..Self::default() }
    }

    pub fn bytes(&self) -> Option<u64> {
        self.bytes
    }

    pub fn used(&self) -> u64 {
        self.used
    }

    fn surely_used(&self) -> u64 {
        let unsure = self.changes.iter().map(|change| match change {
            SizeChange::None => 0,
            SizeChange::Adding(bytes) | SizeChange::Removing(_, bytes) => *bytes,
        });
        self.used.saturating_sub(unsure.sum())
    }

    fn enter_the_latest(&mut self) {
        if let Some((file, bytes)) = self.latest.take() {
            *self.lengths.entry(file).or_default() += bytes;
        }
    }

    pub fn begin(&mut self, lane: Lane, op: &DiskOp) {
        self.changes[lane as usize] = match op {
            DiskOp::Append { file, bytes, .. } => {
                let bytes = bytes.len() as u64;
                if self.latest.is_some_and(|it| it.0 != *file) {
                    self.enter_the_latest();
                }
                self.latest.get_or_insert((*file, 0)).1 += bytes;
                (self.used, self.unasked) = (self.used + bytes, self.unasked + bytes);
                SizeChange::Adding(bytes)
            }
            DiskOp::Remove(files) => {
                self.enter_the_latest();
                let bytes = files.iter().filter_map(|file| self.lengths.get(file)).sum();
                SizeChange::Removing(files.clone(), bytes)
            }
            DiskOp::Trim { .. } => SizeChange::Removing(Vec::new(), 0),
            _ => SizeChange::None,
        };
        self.bounds = (self.bounds.0.min(self.surely_used()), self.bounds.1.max(self.used));
    }

    pub fn end(&mut self, lane: Lane, result: &DiskResult) {
        match (std::mem::take(&mut self.changes[lane as usize]), result) {
            (SizeChange::Removing(files, _), Ok(DiskReply::Done)) => {
                self.enter_the_latest();
                self.used -= files.iter().filter_map(|it| self.lengths.remove(it)).sum::<u64>();
                (self.is_stale, self.shows_removal) = (true, self.asked + 1);
            }
            (_, Err(_) | Ok(DiskReply::NearlyFull | DiskReply::AllButFull)) => self.is_stale = true,
            _ => {}
        }
    }

    /// Whether files have gone, of which it may not have known, and the disk has not answered since.
    pub fn may_have_grown(&self) -> bool {
        self.answered < self.shows_removal
    }

    /// Whether the disk's last answer shows every removal, so that any room which has come since is others' doing.
    pub fn is_settled(&self) -> bool {
        let is_removal = |change: &SizeChange| matches!(change, SizeChange::Removing(..));
        !self.may_have_grown() && !self.changes.iter().any(is_removal)
    }

    pub fn note_gain(&mut self, gain: u64) {
        self.bytes = self.bytes.map(|bytes| bytes + gain.min(u32::MAX.into()));
        self.is_stale = true;
    }

    /// Whether much has been appended since a question that is still open. Its answer may tell of a quota.
    pub fn is_outrun(&self) -> bool {
        self.answered < self.asked && self.unasked > MOST_UNANSWERED
    }

    /// How many times the disk has been asked, and how many it has answered.
    pub fn questions(&self) -> (u64, u64) {
        (self.asked, self.answered)
    }

    pub fn has_asked(&self) -> bool {
        self.asked > 0
    }

    pub fn ask_again(&mut self) {
        self.is_stale = true;
    }

    /// One question is open at a time, or those of refused writes would crowd out the spill that makes their room.
    pub fn take_request(&mut self) -> bool {
        let is_due = self.is_stale && self.answered == self.asked;
        if is_due {
            self.bounds = (self.surely_used(), self.used);
            (self.asked, self.unasked, self.is_stale) = (self.asked + 1, 0, false);
        }
        is_due
    }

    pub fn take_answer(&mut self, room: u64) {
        self.answered = self.asked;
        let (least, most) =
            (room.saturating_add(self.bounds.0), room.saturating_add(self.bounds.1));
        // No sum of the rule may overflow.
        let is_known = most < u64::MAX / 4;
        self.bytes = is_known.then(|| self.bytes.unwrap_or(least).clamp(least, most));
    }
}
