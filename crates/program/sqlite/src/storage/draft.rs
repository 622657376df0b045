//! A transaction's changes to a database, until they go to the volume.

use super::block::{BLOCK, PlainBlock};
use std::collections::BTreeMap;

/// Blocks by their index. `None` is a block of zeros.
pub type BlockMap = BTreeMap<u64, Option<PlainBlock>>;

/// The blocks that differ from the volume's.
#[derive(Default)]
pub struct UncommittedBlocks {
    blocks: BlockMap,
    /// The sum of those that are not zeros.
    bytes: usize,
}

pub fn bytes_of<'a>(blocks: impl IntoIterator<Item = &'a Option<PlainBlock>>) -> usize {
    blocks.into_iter().flatten().count() * BLOCK
}

impl UncommittedBlocks {
    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn get(&self, index: u64) -> Option<&[u8]> {
        Some(self.blocks.get(&index)?.as_deref().unwrap_or(&[0; BLOCK]))
    }

    pub fn insert(&mut self, index: u64, block: Option<PlainBlock>) {
        self.bytes += bytes_of([&block]);
        self.bytes -= bytes_of(&self.blocks.insert(index, block));
    }

    pub fn remove(&mut self, index: u64) {
        self.bytes -= bytes_of(&self.blocks.remove(&index));
    }

    pub fn indexes(&self) -> impl DoubleEndedIterator<Item = u64> {
        self.blocks.keys().copied()
    }

    pub fn take(&mut self, indexes: &[u64]) -> BlockMap {
        let taken: BlockMap =
            indexes.iter().filter_map(|it| self.blocks.remove_entry(it)).collect();
        self.bytes -= bytes_of(taken.values());
        taken
    }

    /// Takes out the blocks from `first` on.
    pub fn split_off(&mut self, first: u64) -> BlockMap {
        let taken = self.blocks.split_off(&first);
        self.bytes -= bytes_of(taken.values());
        taken
    }
}
