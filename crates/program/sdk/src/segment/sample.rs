//! Reads the runs at a given place, for an estimate.

use super::cache::BlockRole;
use super::cursor::SortedPage;
use super::index::IndexBlock;
use super::reader::{ReadFailure, SegmentReader};
use super::runs::Runs;
use crate::format::entry::Entries;

impl SortedPage {
    /// From the entry that has the byte with this `share` of the page before it.
    pub fn at_share(mut self, share: f64) -> Self {
        let wanted = (share * self.bytes.len() as f64) as usize;
        let ends = Entries(&self.bytes).scan(0, |end, entry| {
            *end += entry.encoded_len();
            Some(*end)
        });
        self.offset = ends.take_while(|&end| end <= wanted).last().unwrap_or(0);
        self
    }
}

impl Runs {
    /// The entry that lies about `offset` bytes into all the runs, newest first, with the place of its run.
    /// None if a merge has already taken it from that run.
    pub fn entry_near(
        &self,
        reader: SegmentReader,
        mut offset: u64,
    ) -> Result<Option<(usize, SortedPage)>, ReadFailure> {
        let parts =
            self.each().enumerate().flat_map(|(at, run)| run.iter().map(move |it| (at, it)));
        for (run, part) in parts {
            let segment = &part.segment;
            if offset >= segment.bytes() {
                offset -= segment.bytes();
                continue;
            }
            let child_at = |index, share: f64| {
                let index = IndexBlock::parse(index)?;
                let place = share * index.children() as f64;
                Some((index.child(place as usize)?.pointer, place.fract()))
            };
            let share = offset as f64 / segment.bytes() as f64;
            let root = segment.root(reader)?;
            let (group, share) = child_at(root, share).ok_or_else(|| segment.damaged())?;
            let index = segment.cached(reader, group, BlockRole::Index)?;
            let (block, share) = child_at(&index, share).ok_or_else(|| segment.damaged())?;
            let bytes = segment.cached(reader, block, BlockRole::Data)?;
            let page = SortedPage { bytes, offset: 0 }.at_share(share);
            let is_left = page.first().is_some_and(|entry| entry.key >= &part.first_key[..]);
            return Ok(is_left.then_some((run, page)));
        }
        Ok(None)
    }
}
