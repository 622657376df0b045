//! Finds a deletion in a run without reading all of it, for an estimate.

use super::cache::BlockRole;
use super::cursor::KeyBounds;
use super::file::SealedSegment;
use super::index::IndexBlock;
use super::reader::{ReadFailure, SegmentReader};
use super::run::RunWalk;
use super::runs::Runs;
use crate::format::entry::Entries;
use crate::wiped::Wiped;

/// How many of a segment's blocks are tried, evenly spread.
const MOST_PROBES: usize = 6;

impl Runs {
    /// Of all the runs' deletions, newest first, one that is near the `nth`, with the place of its run.
    /// None if that segment's are too few to be met.
    pub fn deletion_near(
        &self,
        reader: SegmentReader,
        mut nth: usize,
    ) -> Result<Option<(usize, Wiped)>, ReadFailure> {
        for (place, run) in self.each().enumerate() {
            for part in run.iter() {
                let (segment, deletions) = (&part.segment, part.segment.facts.deletions as usize);
                if nth >= deletions {
                    nth -= deletions;
                    continue;
                }
                for probe in 0..MOST_PROBES {
                    let share = nth as f64 / deletions as f64 + probe as f64 / MOST_PROBES as f64;
                    let bound = bound_at(reader, segment, share.fract())?;
                    let bounds = KeyBounds::new(bound.as_slice().max(&part.first_key), None);
                    let Some(page) = RunWalk::boxed(run).next_page(reader, &bounds)? else {
                        continue;
                    };
                    let entries = Entries(&page.bytes[page.offset..]);
                    let found = Vec::from_iter(entries.filter(|it| it.value.is_none()));
                    if let Some(deletion) = found.get(nth % found.len().max(1)) {
                        return Ok(Some((place, Wiped(deletion.key.to_vec()))));
                    }
                }
                return Ok(None);
            }
        }
        Ok(None)
    }
}

/// Where the block starts that has this `share` of the segment before it.
fn bound_at(
    reader: SegmentReader,
    segment: &SealedSegment,
    share: f64,
) -> Result<Wiped, ReadFailure> {
    let root = IndexBlock::parse(segment.root(reader)?).ok_or_else(|| segment.damaged())?;
    let place = share * root.children() as f64;
    let group = root.child(place as usize).ok_or_else(|| segment.damaged())?;
    let index = segment.cached(reader, group.pointer, BlockRole::Index)?;
    let block = IndexBlock::parse(&index)
        .and_then(|index| index.child((place.fract() * index.children() as f64) as usize));
    Ok(Wiped(block.ok_or_else(|| segment.damaged())?.bound.max(group.bound).to_vec()))
}
