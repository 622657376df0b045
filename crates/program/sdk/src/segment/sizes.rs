//! How large the parts of a segment are made. A reader needs none of these.

use super::table_size::TableSize;

/// A group has at most this many data blocks, and ends once it has this many blocks' worth of bytes. So its index
/// has just over 4 KiB, which is hashed faster than less.
pub(super) const BLOCKS_A_GROUP: usize = 80;
/// A merge needs room for a segment of each input, so a segment is this small a share of the volume.
const SEGMENTS_A_VOLUME: u64 = 64;
/// Beside a key: a block's seal and its line in the index, and the same of a group, with its filter's least size.
const BYTES_A_BLOCK: u64 = 80;
const BYTES_A_GROUP: u64 = 320;
const FILTER_BYTES_A_KEY: u64 = 3;

/// The sizes of segments and their blocks, in bytes. Tests shrink them.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SegmentSizes {
    /// A block ends once its entries have this much. One that has this much is a block by itself.
    pub block: usize,
    /// A segment is a 64th of the volume, and at least this.
    pub least_segment: usize,
    /// And at most this.
    pub most_segment: usize,
    /// How much is written and synced at a time.
    pub piece: usize,
}

impl SegmentSizes {
    /// The sizes that programs get.
    pub const DEFAULT: Self =
        Self { block: 4 << 10, least_segment: 2 << 20, most_segment: 64 << 20, piece: 1 << 20 };

    /// The most that the segments of `table` take. That is a few percent more than it, unless its keys are long.
    pub(crate) fn most_spilled(&self, TableSize { bytes, entries, longest_key }: TableSize) -> u64 {
        // Of two blocks in a row, one is full.
        let blocks = entries.min(2 * bytes / self.block as u64 + 1);
        let groups = blocks.min(4 * bytes / (BLOCKS_A_GROUP * self.block) as u64 + 1);
        let indexes =
            blocks * (BYTES_A_BLOCK + longest_key) + groups * (BYTES_A_GROUP + longest_key);
        // The last part is for each file's header, and its last block on the disk.
        bytes + indexes + entries * FILTER_BYTES_A_KEY + bytes / 256
    }

    /// Where a segment of a volume of `stored` bytes is cut.
    pub(crate) fn segment_for(&self, stored: u64) -> u64 {
        // Offsets have 32 bits.
        let most = (self.most_segment as u64).min(1 << 30);
        (stored / SEGMENTS_A_VOLUME).max(self.least_segment as u64).min(most)
    }
}

impl Default for SegmentSizes {
    fn default() -> Self {
        Self::DEFAULT
    }
}
