//! How much a volume holds, once its layers hide each other's keys.
//!
//! A deletion may hide no value: the key never had one, or a merge has dropped it. Only a read can tell.

use super::{MemoryTable, Store};
use crate::format::entry::HEADER_LEN;
use crate::limits::VolumeUsage;
use crate::segment::{KeyBounds, MergedCursor, ReadFailure, SegmentReader, SortedPage};

const SAMPLES: usize = 64;
/// With this many values for each deletion, it matters little what those hide.
const VALUES_FOR_A_DELETION: usize = 16;

impl Store {
    /// How many entries have a value, and how many are deletions.
    fn entry_counts(&self) -> (usize, usize) {
        let (values, deletions) = self.runs.entries();
        self.tables().fold((values as usize, deletions as usize), |sum, table| {
            (sum.0 + table.entries - table.deletions, sum.1 + table.deletions)
        })
    }

    /// Exact until the first freeze. After that it also counts the values that newer layers hide.
    pub fn most_usage(&self) -> VolumeUsage {
        let stored = self.runs.entries();
        let headers = (stored.0 + stored.1) as usize * HEADER_LEN;
        VolumeUsage {
            keys: self.entry_counts().0,
            bytes: self.most_bytes().saturating_sub(headers),
        }
    }

    /// The same, less one value for each deletion.
    pub fn usage(&self) -> VolumeUsage {
        let (most, deletions) = (self.most_usage(), self.entry_counts().1);
        let keys = most.keys.saturating_sub(deletions);
        let bytes = most.bytes as u128 * keys as u128 / most.keys.max(1) as u128;
        VolumeUsage { keys, bytes: bytes as usize }
    }

    /// Whether [`Self::usage`] could be far too low.
    pub fn has_many_deletions(&self) -> bool {
        let (values, deletions) = self.entry_counts();
        deletions * VALUES_FOR_A_DELETION > values
    }

    /// Looks at evenly spread bytes of all the layers, and counts those that belong to a value in use.
    pub fn sampled_usage(&self, reader: SegmentReader) -> Result<VolumeUsage, ReadFailure> {
        let in_tables: usize = self.tables().map(|table| table.encoded_bytes).sum();
        let all = in_tables + self.runs.stored_bytes() as usize;
        let (stride, mut keys, mut bytes) = (all.div_ceil(SAMPLES).max(1), 0.0, 0.0);
        for offset in (stride / 2..all).step_by(stride) {
            let found = match offset.checked_sub(in_tables) {
                None => self.table_entry_at(offset),
                Some(offset) => (self.runs.entry_near(reader, offset as u64)?)
                    .map(|(run, page)| (self.tables().count() + run, page)),
            };
            if let Some((layer, page)) = found
                && let Some(entry) = page.first().filter(|entry| entry.value.is_some())
                && !self.is_hidden(reader, layer, entry.key)?
            {
                let entries = stride as f64 / entry.encoded_len() as f64;
                keys += entries;
                bytes += entries * (entry.encoded_len() - HEADER_LEN) as f64;
            }
        }
        // The sample can miss small values, however many they are.
        let least = self.keys().max(self.usage().keys);
        let keys = (keys.ceil() as usize).clamp(least, self.entry_counts().0);
        Ok(VolumeUsage { keys, bytes: self.live_bytes().max(bytes as usize) })
    }

    fn table_entry_at(&self, mut offset: usize) -> Option<(usize, SortedPage)> {
        for (layer, table) in self.tables().enumerate() {
            for page in table.pages.iter_from(0) {
                match offset.checked_sub(page.bytes().len()) {
                    Some(rest) => offset = rest,
                    None => {
                        let share = offset as f64 / page.bytes().len() as f64;
                        return Some((layer, page.share_from(&[]).at_share(share)));
                    }
                }
            }
        }
        None
    }

    fn is_hidden(
        &self,
        reader: SegmentReader,
        layer: usize,
        key: &[u8],
    ) -> Result<bool, ReadFailure> {
        let newer = self.tables().map(MemoryTable::walk).chain(self.runs.walks()).take(layer);
        let mut bounds = KeyBounds::new(key, Some(key));
        bounds.end.iter_mut().for_each(|end| end.with_room(1).push(0));
        let mut cursor = MergedCursor::new(newer, bounds);
        cursor.advance(reader).map(|()| cursor.entry().is_some())
    }
}
