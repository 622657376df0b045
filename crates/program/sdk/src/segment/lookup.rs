//! Looking up one key in the runs.
//!
//! The cache keeps each *answer* until the next spill. A hot key then needs no filter or index, and takes the room
//! of its entry and not of its block.

use super::cache::{BlockRole, MOST_BYTES_AN_ANSWER};
use super::cursor::SortedPage;
use super::reader::{ReadFailure, SegmentReader};
use super::runs::Runs;
use crate::format::entry::KeyChange;
use std::sync::Arc;

impl Runs {
    /// What holds the newest entry for `key`, from that entry on. An absent key may have a deletion.
    pub fn find(
        &self,
        reader: SegmentReader,
        key: &[u8],
    ) -> Result<Option<SortedPage>, ReadFailure> {
        let Some((cache, contents)) = reader.cache.zip(self.contents()) else {
            return self.search(reader, key);
        };
        let id = cache.id_of_answer(contents, key);
        let known = cache.get(id, BlockRole::Answer).map(|bytes| SortedPage { bytes, offset: 0 });
        if known.as_ref().and_then(SortedPage::first).is_some_and(|entry| entry.key == key) {
            return Ok(known);
        }
        let found = self.search(reader, key)?;
        let entry = found.as_ref().and_then(SortedPage::first);
        let entry = entry.unwrap_or(KeyChange { key, value: None });
        if entry.encoded_len() <= MOST_BYTES_AN_ANSWER {
            let alone = found.as_ref().filter(|it| it.bytes.len() == entry.encoded_len());
            let answer = alone.map_or_else(|| Arc::new(entry.encoded()), |it| it.bytes.clone());
            cache.insert(id, BlockRole::Answer, &answer);
        }
        Ok(found)
    }

    fn search(&self, reader: SegmentReader, key: &[u8]) -> Result<Option<SortedPage>, ReadFailure> {
        self.segments_for(key)
            .find_map(|(it, odds)| it.find(reader, key, odds).transpose())
            .transpose()
    }
}
