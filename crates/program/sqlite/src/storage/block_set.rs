//! A set of a file's blocks, as a bit for each, laid out as the stored maps are.

use super::block::PlainBlock;
use super::sizes::BLOCKS_A_MAP;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct BlockSet {
    maps: BTreeMap<u64, PlainBlock>,
}

fn byte_and_mask(index: u64) -> (usize, u8) {
    ((index % BLOCKS_A_MAP / 8) as usize, 1 << (index % 8))
}

/// `map` is the one for `index`.
pub fn has_bit(map: &[u8], index: u64) -> bool {
    let (byte, mask) = byte_and_mask(index);
    map[byte] & mask != 0
}

impl BlockSet {
    pub fn contains(&self, index: u64) -> bool {
        self.maps.get(&(index / BLOCKS_A_MAP)).is_some_and(|map| has_bit(map, index))
    }

    /// Returns whether it was new.
    pub fn insert(&mut self, index: u64) -> bool {
        let (is_new, (byte, mask)) = (!self.contains(index), byte_and_mask(index));
        self.maps.entry(index / BLOCKS_A_MAP).or_insert_with(PlainBlock::zeroed)[byte] |= mask;
        is_new
    }

    pub fn remove(&mut self, index: u64) {
        let (byte, mask) = byte_and_mask(index);
        self.maps.entry(index / BLOCKS_A_MAP).and_modify(|map| map[byte] &= !mask);
    }

    pub fn iter(&self) -> impl Iterator<Item = u64> {
        self.maps().flat_map(|(number, map)| {
            (number * BLOCKS_A_MAP..(number + 1) * BLOCKS_A_MAP)
                .filter(|index| has_bit(map, *index))
        })
    }

    /// With their numbers, in order.
    pub fn maps(&self) -> impl Iterator<Item = (u64, &[u8])> {
        self.maps.iter().map(|(number, map)| (*number, &map[..]))
    }
}
