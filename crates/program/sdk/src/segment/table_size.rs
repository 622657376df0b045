//! What a table holds, as far as the room for its rewrite depends on that.

use crate::format::entry::KeyChange;
use std::ops::Add;

#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct TableSize {
    /// What its entries take in a log or a checkpoint.
    pub bytes: u64,
    pub entries: u64,
    /// No key is longer.
    pub longest_key: u64,
}

impl TableSize {
    pub fn of<'a>(entries: impl Iterator<Item = KeyChange<'a>>) -> Self {
        let size = |it: KeyChange| Self {
            bytes: it.encoded_len() as u64,
            entries: 1,
            longest_key: it.key.len() as u64,
        };
        entries.map(size).fold(Self::default(), Add::add)
    }

    pub fn without(self, part: Self) -> Self {
        Self { bytes: self.bytes - part.bytes, entries: self.entries - part.entries, ..self }
    }
}

impl Add for TableSize {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            bytes: self.bytes + other.bytes,
            entries: self.entries + other.entries,
            longest_key: self.longest_key.max(other.longest_key),
        }
    }
}
