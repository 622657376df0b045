//! Deleting the blocks that a removal or a truncation has left behind.
//!
//! Nothing here needs a read to succeed. So damage to what nobody wants any more ends no launch, and stops no boot.

use crate::change::{FileCall, FileResult, malformed};
use crate::format::{BLOCK, InodeNumber};
use crate::keys;
use std::ops::Range;
use tallyguard_sdk::KeyRange;

/// A sweep gives up once it has deleted this many blocks where it could not search. Only a hole takes so many.
const MOST_BLIND_BLOCKS: u64 = 1 << 18;
/// The former size of a file whose mark has none, or cannot be read.
const UNKNOWN_SIZE: u64 = u64::MAX;

/// How far the deletion of some of a file's blocks has come.
pub(crate) struct BlockSweep {
    file: InodeNumber,
    /// A search from the start would read again all that has been deleted.
    left: Range<u64>,
    step: u64,
    blind_blocks: u64,
}

impl BlockSweep {
    /// Of the blocks that begin within `bytes`.
    pub fn new(file: InodeNumber, bytes: Range<u64>, step: usize) -> Self {
        let left = bytes.start.div_ceil(BLOCK as u64)..bytes.end.div_ceil(BLOCK as u64);
        Self { file, left, step: step as u64, blind_blocks: 0 }
    }

    pub fn is_done(&self) -> bool {
        self.left.is_empty()
    }

    pub fn can_go_on(&self) -> bool {
        !self.is_done() && self.blind_blocks < MOST_BLIND_BLOCKS
    }

    /// Finds the next block, and deletes it and those after it unread. If the search fails, it begins where it is.
    pub fn take_step(&mut self, call: &mut FileCall) {
        let first = call.if_readable(|call| self.next_block(call)).unwrap_or_else(|| {
            self.blind_blocks += self.step;
            self.left.start
        });
        self.left.start = self.left.end.min(first.saturating_add(self.step));
        for index in first..self.left.start {
            call.growth -= BLOCK as i64;
            call.delete(keys::block(self.file, index));
        }
    }

    fn next_block(&self, call: &FileCall) -> FileResult<u64> {
        let [start, end] = [self.left.start, self.left.end].map(|it| keys::block(self.file, it));
        let rest = KeyRange::prefix(keys::blocks(self.file)).starting_at(start).before(end);
        match call.before.scan(&rest, 1)?.iter().min() {
            Some((key, _)) => Ok(keys::last_number(key).ok_or_else(malformed)?),
            None => Ok(self.left.end),
        }
    }
}

impl FileCall<'_> {
    /// No block of a file that has this size begins at or after the result.
    pub fn end_of_blocks(&mut self, file: InodeNumber, size: u64) -> u64 {
        let former = |mark: &[u8]| postcard::from_bytes(mark).unwrap_or(UNKNOWN_SIZE);
        let key = keys::truncated(file);
        let marked = self.if_readable(|call| call.with(&key, |mark| mark.map_or(0, former)));
        marked.unwrap_or(UNKNOWN_SIZE).max(size)
    }

    /// The inodes that have one of these marks, unless those cannot be read.
    pub fn marked(&mut self, prefix: &[u8]) -> Option<Vec<InodeNumber>> {
        let marks = self
            .if_readable(|call| Ok(call.before.scan(&KeyRange::prefix(prefix), usize::MAX)?))?;
        marks.iter().map(|(key, _)| keys::last_number(key)).collect()
    }
}
