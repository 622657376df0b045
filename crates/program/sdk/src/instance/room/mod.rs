//! The owner of the room for a volume's next rewrite, on a disk of any size and in signed space.

mod capacity;
mod rule;

pub(super) use rule::{RoomRule, SegmentSums, WriteSize, is_roomy};

use crate::disk::FileName;
use crate::{Error, Stall};
use capacity::DiskCapacity;

const DISK_IS_FULL: &str = "disk is too full, so delete data or give the volume more room: with room to \
    rewrite its files, the volume";
const SPACE_IS_FULL: &str = "signed space is too full, so delete data or sign the volume with a larger \
    --space: with room to rewrite its files, the volume";
/// A smaller volume holds no room against other programs, since there may be many thousands of them on a disk.
const LEAST_HOLDING_BYTES: u64 = 1 << 20;
/// A volume with no segments asks its disk again after this share of what it keeps, and any other after this
/// share of a table.
const ASKING_SHARE: u64 = 8;
/// A roomy one asks after this much, which is often enough for the disk to look for a quota.
const ROOMY_ASKING_BYTES: u64 = 1 << 20;
/// What deletions may log in a row beyond their share of the last room. It is less than a launch's own block.
const MOST_OVERDRAWN: u64 = 2 << 10;

/// A launch may be killed right after its first answer, as may every launch after it. So where rewrites are
/// behind, that answer waits for them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FirstAnswer {
    /// An instance that only reads changes no file.
    NotWritten,
    /// Until the write that was refused would fit.
    AwaitsRoom,
    AwaitsMerges,
    Given,
}

pub(super) struct VolumeRoom {
    pub capacity: DiskCapacity,
    has_copies: bool,
    /// The last write that was refused, until one that is no deletion has been taken. Its table is what it adds.
    pub refused: Option<WriteSize>,
    /// A write was refused, and the rewrite that would make its room has to be started by a record.
    pub wants_a_record: bool,
    /// The question that followed a refusal has not been taken yet.
    pub is_in_a_hurry: bool,
    /// The table of the checkpoint that is under way.
    pub snapshot_bytes: u64,
    pub first_answer: FirstAnswer,
    told_reserve: Option<u64>,
    /// A caller must know of any quota before it writes, and a disk looks for one only once it has a reserve.
    pub must_find_quotas: bool,
    /// What deletions have logged since the last that took only its share.
    overdrawn: u64,
}

impl VolumeRoom {
    pub fn new(files: impl Iterator<Item = (FileName, u64)>, has_copies: bool) -> Self {
        Self {
            capacity: DiskCapacity::new(files),
            has_copies,
            refused: None,
            wants_a_record: false,
            is_in_a_hurry: false,
            snapshot_bytes: 0,
            first_answer: FirstAnswer::NotWritten,
            told_reserve: None,
            must_find_quotas: false,
            overdrawn: 0,
        }
    }

    pub fn has_written(&self) -> bool {
        self.first_answer != FirstAnswer::NotWritten
    }

    pub fn holds_answers(&self) -> bool {
        matches!(self.first_answer, FirstAnswer::AwaitsRoom | FirstAnswer::AwaitsMerges)
    }

    /// Whether a volume that is too full takes this deletion. One may free nothing by itself, as when it is
    /// repeated, or unlinks a file whose blocks the next one deletes.
    pub fn takes_the_deletion(&mut self, rule: &RoomRule, write: WriteSize) -> bool {
        if rule.leaves_a_way_out(write) || rule.takes_its_share(write) {
            self.overdrawn = 0;
            return true;
        }
        let is_taken = self.overdrawn + write.logged <= MOST_OVERDRAWN;
        self.overdrawn += if is_taken { write.logged } else { 0 };
        is_taken
    }

    /// Refuses a write that lacks `shortfall` bytes, but only for now if it `may_get_room`.
    pub fn refuse(
        &mut self,
        shortfall: u64,
        may_get_room: bool,
        is_a_short_deletion: bool,
    ) -> Error {
        self.capacity.ask_again();
        self.is_in_a_hurry = true;
        if may_get_room || self.capacity.may_have_grown() {
            return Error::Unavailable(Stall::MakingRoom);
        }
        let limit = self.capacity.bytes().unwrap_or(0) as usize;
        let what = match self.has_copies {
            _ if is_a_short_deletion => crate::error::DELETE_MORE,
            true => SPACE_IS_FULL,
            false => DISK_IS_FULL,
        };
        Error::TooLarge { what, found: limit + shortfall as usize, limit }
    }

    /// Others may have taken or left room meanwhile.
    pub fn ask_if_due(&mut self, rule: &RoomRule) {
        let unit = if rule.segments.is_some() { rule.table_bytes() as u64 } else { rule.kept() };
        if self.capacity.unasked > unit / ASKING_SHARE {
            self.capacity.ask_again();
        }
    }

    pub fn ask_if_due_while_roomy(&mut self) {
        if self.capacity.unasked > ROOMY_ASKING_BYTES {
            self.capacity.ask_again();
        }
    }

    /// Whether a volume with no segments, and a table of `bytes`, has yet to tell of its reserve.
    pub fn owes_a_reserve(&self, bytes: u64) -> bool {
        let is_due = bytes >= LEAST_HOLDING_BYTES && self.has_written() || self.must_find_quotas;
        is_due && self.told_reserve.is_none()
    }

    /// What the disk is to hold against other programs, if that is news.
    pub fn next_reserve(&mut self, rule: &RoomRule, is_destroyed: bool) -> Option<u64> {
        let bytes = match rule.segments {
            _ if is_destroyed => 0,
            Some(_) => rule.reserve(),
            None if self.owes_a_reserve(rule.table.bytes) => rule.kept(),
            None => return None,
        };
        let is_news = self.told_reserve.replace(bytes) != Some(bytes);
        is_news.then(|| self.capacity.ask_again()).map(|()| bytes)
    }
}
