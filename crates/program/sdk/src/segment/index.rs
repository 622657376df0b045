//! A block that leads to others: a segment's root, or the index of one group of data blocks.
//!
//! It has an entry for each child, then each entry's offset, and then their count, all as `u32`. The entry's key
//! is above all the keys of the child before, and at most the child's first. Its value is one or more pointers.

use super::pointer::{BlockPointer, EncodedPointer};
use crate::format::entry::{Entries, KeyChange};
use crate::wiped::Wiped;

#[derive(Default)]
pub(super) struct IndexBuilder {
    entries: Wiped,
    offsets: Vec<u32>,
}

impl IndexBuilder {
    pub fn children(&self) -> usize {
        self.offsets.len()
    }

    pub fn push(&mut self, bound: &[u8], pointers: &[EncodedPointer]) {
        let entry = KeyChange { key: bound, value: Some(pointers.as_flattened()) };
        self.offsets.push(self.entries.len() as u32);
        entry.append_to(self.entries.with_room(entry.encoded_len()));
    }

    pub fn take(&mut self) -> Wiped {
        let Self { mut entries, mut offsets } = std::mem::take(self);
        offsets.push(offsets.len() as u32);
        entries.with_room(4 * offsets.len()).extend(offsets.iter().flat_map(|it| it.to_le_bytes()));
        entries
    }
}

/// Each of its calls gives None if the block is malformed.
#[derive(Clone, Copy)]
pub(super) struct IndexBlock<'a> {
    entries: &'a [u8],
    offsets: &'a [[u8; 4]],
}

pub(super) struct IndexChild<'a> {
    pub bound: &'a [u8],
    pub pointer: BlockPointer,
    pub more: &'a [EncodedPointer],
}

impl<'a> IndexBlock<'a> {
    pub fn parse(block: &'a [u8]) -> Option<Self> {
        let (rest, count) = block.split_last_chunk()?;
        let start = rest.len().checked_sub(4 * u32::from_le_bytes(*count) as usize)?;
        let (entries, offsets) = rest.split_at(start);
        Some(Self { entries, offsets: offsets.as_chunks().0 })
    }

    pub fn children(self) -> usize {
        self.offsets.len()
    }

    fn entry(self, at: usize) -> Option<KeyChange<'a>> {
        Entries(self.entries.get(u32::from_le_bytes(*self.offsets.get(at)?) as usize..)?).next()
    }

    pub fn child(self, at: usize) -> Option<IndexChild<'a>> {
        let entry = self.entry(at)?;
        let (first, more) = entry.value?.as_chunks().0.split_first()?;
        Some(IndexChild { bound: entry.key, pointer: BlockPointer::decode(first), more })
    }

    /// The place of the only child that can hold `key`.
    pub fn seek(self, key: &[u8]) -> Option<usize> {
        let (mut low, mut high) = (0, self.children());
        while high - low > 1 {
            let middle = low.midpoint(high);
            if self.entry(middle)?.key <= key { low = middle } else { high = middle }
        }
        Some(low)
    }

    pub fn child_for(block: &'a [u8], key: &[u8]) -> Option<IndexChild<'a>> {
        let index = Self::parse(block)?;
        index.child(index.seek(key)?)
    }
}

/// The shortest start of `next` that is above `previous`, which `next` must be.
pub(super) fn bound_between<'a>(previous: &[u8], next: &'a [u8]) -> &'a [u8] {
    &next[..=previous.iter().zip(next).take_while(|(a, b)| a == b).count()]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_index_with_any_byte_changed_or_cut_off_is_read_without_a_panic() {
        let (mut builder, pointer) = (IndexBuilder::default(), BlockPointer::to(7, b"block"));
        ["", "b", "cc"]
            .iter()
            .for_each(|bound| builder.push(bound.as_bytes(), &[pointer.encode()]));
        let sound = builder.take();
        let bound_for = |block: &[u8], key| Some(IndexBlock::child_for(block, key)?.bound.to_vec());
        assert_eq!(bound_for(&sound, b"c"), Some(b"b".into()));
        for (at, byte) in (0..sound.len()).flat_map(|at| [0, 1, 0x7f, 0xff].map(|byte| (at, byte)))
        {
            let mut block = sound.to_vec();
            block[at] = byte;
            let _ = (bound_for(&block, b"c"), bound_for(&block[..at], b"z"));
        }
    }
}
