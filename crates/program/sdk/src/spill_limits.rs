//! When a volume moves its data from memory to segments.

use crate::SegmentSizes;

/// When a volume *spills*: when it writes its table of recent writes to segments, and starts an empty one.
/// The defaults keep a volume of any size within 512 MiB of memory. Tests shrink them.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SpillLimits {
    /// A volume with one copy stays wholly in memory until its entries take this many bytes. With more than
    /// [`MAX_LIVE`](crate::limits::MAX_LIVE) it never spills, and refuses to grow past that.
    pub first_bytes: usize,
    /// Every other spill comes when the table or its logs have this many bytes.
    pub table_bytes: usize,
    /// Or when the table has this many entries, since a boot has to sort them.
    pub table_entries: usize,
    /// With more runs of segments than this, writes slow to the pace of merges.
    pub easy_runs: usize,
    /// They also do once the newer runs are this many tables past the size at which they merge into the oldest.
    pub easy_tables: u64,
    /// How large the segments are made.
    pub sizes: SegmentSizes,
}

impl SpillLimits {
    /// The limits that programs get. A checkpoint can double a table's memory, and a backlog adds 128 MiB.
    pub const DEFAULT: Self = Self {
        first_bytes: 128 << 20,
        table_bytes: 32 << 20,
        table_entries: 500_000,
        easy_runs: 20,
        easy_tables: 2,
        sizes: SegmentSizes::DEFAULT,
    };

    /// The volume stays in memory, so its host never sees which of its parts are read.
    pub const NEVER: Self = Self { first_bytes: usize::MAX, ..Self::DEFAULT };

    /// A scale model for tests, which spills at `table_bytes` and so soon has many segments.
    pub const fn scaled_to(table_bytes: usize) -> Self {
        let block = if table_bytes < 4 << 20 { table_bytes / 1024 + 1 } else { 4 << 10 };
        let (least_segment, most_segment) = (table_bytes / 4, 2 * table_bytes);
        let sizes = SegmentSizes { block, least_segment, most_segment, piece: table_bytes / 8 };
        Self { first_bytes: table_bytes, table_bytes, easy_runs: 8, sizes, ..Self::DEFAULT }
    }

    /// A store that falls behind is sent whole files, so a volume with copies keeps each one small.
    pub(crate) fn with_copies(self) -> Self {
        let most_segment = self.sizes.most_segment.min(self.table_bytes);
        let sizes = SegmentSizes { most_segment, ..self.sizes };
        Self { first_bytes: self.first_bytes.min(self.table_bytes), sizes, ..self }
    }
}

impl Default for SpillLimits {
    fn default() -> Self {
        Self::DEFAULT
    }
}
