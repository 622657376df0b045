//! How much a volume holds, once its layers hide each other's keys.
//!
//! A deletion may hide no value: the key never had one, or a merge has dropped it. Only a read can tell.

use super::{MemoryTable, Store};
use crate::format::entry::{Entries, HEADER_LEN};
use crate::limits::VolumeUsage;
use crate::segment::{KeyBounds, MergedCursor, ReadFailure, SegmentReader};

const SAMPLES: usize = 48;
/// With this many values for each deletion, it matters little what those hide.
const VALUES_FOR_A_DELETION: usize = 16;

struct EntryCounts {
    values: usize,
    deletions: usize,
    bytes: usize,
}

impl EntryCounts {
    fn less(&self, hidden: usize) -> VolumeUsage {
        let keys = self.values.saturating_sub(hidden);
        let bytes = self.bytes as u128 * keys as u128 / self.values.max(1) as u128;
        VolumeUsage { keys, bytes: bytes as usize }
    }
}

impl Store {
    fn entry_counts(&self) -> EntryCounts {
        let (values, deletions) = self.runs.entries();
        let (values, deletions) = (values as usize, deletions as usize);
        let headers = (values + deletions) * HEADER_LEN;
        let bytes = (self.runs.stored_bytes() as usize).saturating_sub(headers);
        self.tables().fold(EntryCounts { values, deletions, bytes }, |sum, table| EntryCounts {
            values: sum.values + table.entries - table.deletions,
            deletions: sum.deletions + table.deletions,
            bytes: sum.bytes + table.live_bytes(),
        })
    }

    /// Exact until the first freeze. After that a key may count once for each layer that has it, and
    /// each deletion is taken to hide a value.
    pub fn usage(&self) -> VolumeUsage {
        let counts = self.entry_counts();
        counts.less(counts.deletions)
    }

    /// Whether [`Self::usage`] could be far too low.
    pub fn has_many_deletions(&self) -> bool {
        let counts = self.entry_counts();
        counts.deletions * VALUES_FOR_A_DELETION > counts.values
    }

    /// Like [`Self::usage`], but it reads what some evenly spread deletions hide.
    pub fn sampled_usage(&self, reader: SegmentReader) -> Result<VolumeUsage, ReadFailure> {
        let counts = self.entry_counts();
        let stride = counts.deletions.div_ceil(SAMPLES).max(1);
        let (mut next, mut tried, mut hiding) = (stride / 2, 0, 0);
        let mut try_one = |layer, key: &[u8]| {
            tried += 1;
            self.has_value_beneath(reader, layer, key).map(|it| hiding += usize::from(it))
        };
        for (layer, table) in self.tables().enumerate().filter(|(_, it)| it.deletions > 0) {
            let entries = table.pages.iter_from(0).flat_map(|page| Entries(page.bytes()));
            for deletion in entries.filter(|it| it.value.is_none()).skip(next).step_by(stride) {
                try_one(layer, deletion.key)?;
                next += stride;
            }
            next -= table.deletions;
        }
        for nth in (next..self.runs.entries().1 as usize).step_by(stride) {
            if let Some((run, key)) = self.runs.deletion_near(reader, nth)? {
                try_one(self.tables().count() + run, &key)?;
            }
        }
        Ok(counts.less(counts.deletions * hiding / tried.max(1)))
    }

    fn has_value_beneath(
        &self,
        reader: SegmentReader,
        layer: usize,
        key: &[u8],
    ) -> Result<bool, ReadFailure> {
        let older = self.tables().map(MemoryTable::walk).chain(self.runs.walks()).skip(layer + 1);
        let mut bounds = KeyBounds::new(key, Some(key));
        bounds.end.iter_mut().for_each(|end| end.with_room(1).push(0));
        let mut cursor = MergedCursor::new(older, bounds);
        cursor.advance(reader)?;
        Ok(cursor.entry().is_some_and(|entry| entry.value.is_some()))
    }
}
