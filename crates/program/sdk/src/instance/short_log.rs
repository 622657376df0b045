//! A launch's log that the next launch writes again, at the start of its own.
//!
//! While no checkpoint fits the disk, each launch that deletes adds a log, which takes whole blocks and a line in every
//! later inventory. So a launch starts its log where a short one before it started, and takes over its entries. Many
//! launches then use no more of the room for deletions than one would.

use crate::format::file::Block;
use crate::wiped::Wiped;
use tallyguard_protocol::ids::Digest;

/// Both logs must fit the last of the disk.
const MOST_BYTES: usize = 32 << 10;

pub(super) struct ShortLog {
    /// The state that it starts from.
    pub from: Digest,
    entries: Wiped,
}

impl ShortLog {
    pub fn starting_from(from: Digest) -> Box<Self> {
        Box::new(Self { from, entries: Wiped::default() })
    }

    /// None if it is then no longer short.
    pub fn with(mut self: Box<Self>, entries: &[u8]) -> Option<Box<Self>> {
        (self.entries.len() + entries.len() <= MOST_BYTES).then(|| {
            self.entries.with_room(entries.len()).extend_from_slice(entries);
            self
        })
    }

    /// One record's worth: its own entries, and then those of `next`.
    pub fn followed_by(&self, next: &Block) -> Block {
        let mut both = Block::for_record(self.entries.len() + next.plaintext().len());
        both.buffer().extend_from_slice(&self.entries);
        both.buffer().extend_from_slice(next.plaintext());
        both
    }
}
