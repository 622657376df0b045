//! Changes to a file, until they go to the volume.

use super::block::{BLOCK, PlainBlock};
use std::collections::BTreeMap;

/// The longest key of a block, with its two lengths.
const MOST_KEY_BYTES: usize = 274;

/// Blocks by their index. `None` is a block of zeros.
pub type BlockMap = BTreeMap<u64, Option<PlainBlock>>;

/// The blocks that differ from the volume's.
#[derive(Default)]
pub struct UncommittedBlocks {
    blocks: BlockMap,
    /// How many are not zeros.
    filled: usize,
}

impl UncommittedBlocks {
    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    /// The most that they take in memory, or in a write.
    pub fn weight(&self) -> usize {
        self.filled * BLOCK + self.blocks.len() * MOST_KEY_BYTES
    }

    pub fn get(&self, index: u64) -> Option<&[u8]> {
        Some(self.blocks.get(&index)?.as_deref().unwrap_or(&[0; BLOCK]))
    }

    pub fn insert(&mut self, index: u64, block: Option<PlainBlock>) {
        self.filled += usize::from(block.is_some());
        self.filled -= usize::from(self.blocks.insert(index, block).flatten().is_some());
    }

    pub fn remove(&mut self, index: u64) {
        self.filled -= usize::from(self.blocks.remove(&index).flatten().is_some());
    }

    /// Takes out the blocks from `first` on.
    pub fn split_off(&mut self, first: u64) -> BlockMap {
        let taken = self.blocks.split_off(&first);
        self.filled -= taken.values().flatten().count();
        taken
    }
}
