//! Looking up many keys at once, in few reads that do not wait for each other.

use super::cache::BlockRole;
use super::cursor::SortedPage;
use super::file::{DataPlace, SealedSegment};
use super::pointer::BlockPointer;
use super::reader::{ReadFailure, SegmentReader};
use super::run::may_spare_a_block;
use super::runs::Runs;
use crate::wiped::Wiped;
use std::sync::Arc;

/// All of a group's data is read at once if one of so many shares of it is wanted.
const SHARES_OF_A_SPAN: u64 = 3;
/// Reads are made together until they have this many bytes.
const BYTES_AT_ONCE: u64 = 4 << 20;

/// A key, by its place among those that were asked for, and the block to look in next.
struct KeyTrail<'a> {
    key: usize,
    /// How many of the key's segments lie above that block's, with that one.
    depth: usize,
    segment: &'a SealedSegment,
    place: DataPlace,
}

/// One read, and the keys that may be in it, in order.
type PlannedRead<'a, 't> = (BlockPointer, &'t [KeyTrail<'a>]);

impl Runs {
    /// Gives `found` each of `wanted`, a place in `keys`, with what [`Self::find`] would give. It uses the data that
    /// the cache has, and adds none.
    pub fn find_many(
        &self,
        reader: SegmentReader,
        keys: &[&[u8]],
        wanted: Vec<usize>,
        found: &mut dyn FnMut(usize, Option<SortedPage>),
    ) -> Result<(), ReadFailure> {
        let mut left = Vec::from_iter(wanted.into_iter().map(|key| (key, 0)));
        // A key needs another round only if it was not in the block that it was led to.
        while !left.is_empty() {
            let mut trails = Vec::new();
            for (key, depth) in std::mem::take(&mut left) {
                match self.follow(reader, keys, key, depth)? {
                    Some(trail) => trails.push(trail),
                    None => found(key, None),
                }
            }
            trails.sort_unstable_by_key(|it| (std::ptr::from_ref(it.segment), keys[it.key]));
            let mut search = |bytes: Arc<Wiped>, trails: &[KeyTrail]| {
                let mut page = SortedPage { bytes, offset: 0 };
                for trail in trails {
                    page.skip_to(keys[trail.key]);
                    match page.first().is_some_and(|entry| entry.key == keys[trail.key]) {
                        true => found(trail.key, Some(page.clone())),
                        false => left.push((trail.key, trail.depth)),
                    }
                }
            };
            let reads = plan(reader, &trails, &mut search);
            read_all(reader, &reads, &mut search)?;
        }
        Ok(())
    }

    fn follow(
        &self,
        reader: SegmentReader,
        keys: &[&[u8]],
        key: usize,
        depth: usize,
    ) -> Result<Option<KeyTrail<'_>>, ReadFailure> {
        for (depth, (segment, odds)) in (1..).zip(self.segments_for(keys[key])).skip(depth) {
            if let Some(place) = segment.locate(reader, keys[key], odds)? {
                return Ok(Some(KeyTrail { key, depth, segment, place }));
            }
        }
        Ok(None)
    }
}

/// The blocks that the cache has are searched now.
fn plan<'a, 't>(
    reader: SegmentReader,
    trails: &'t [KeyTrail<'a>],
    search: &mut impl FnMut(Arc<Wiped>, &[KeyTrail]),
) -> Vec<PlannedRead<'a, 't>> {
    let mut reads = Vec::new();
    for group in trails.chunk_by(|a, b| a.place.span == b.place.span) {
        let look = |trails: &'t [KeyTrail<'a>]| {
            let block = trails[0].place.block;
            (block, trails, reader.cache.and_then(|it| it.get(block.id(), BlockRole::Data)))
        };
        let blocks =
            Vec::from_iter(group.chunk_by(|a, b| a.place.block == b.place.block).map(look));
        let lacking = blocks.iter().filter(|(.., cached)| cached.is_none());
        let (count, bytes) =
            lacking.fold((0, 0), |sum, it| (sum.0 + 1, sum.1 + it.0.length as u64));
        let span = group[0].place.span;
        if count > 1 && SHARES_OF_A_SPAN * bytes >= span.length.into() {
            reads.push((span, group));
            continue;
        }
        for (block, trails, cached) in blocks {
            match cached {
                Some(bytes) => search(bytes, trails),
                None => reads.push((block, trails)),
            }
        }
    }
    reads
}

fn read_all(
    reader: SegmentReader,
    mut reads: &[PlannedRead],
    search: &mut impl FnMut(Arc<Wiped>, &[KeyTrail]),
) -> Result<(), ReadFailure> {
    while !reads.is_empty() {
        let mut bytes = 0;
        let has_room = |(at, _): &&PlannedRead| {
            let before = bytes;
            bytes += u64::from(at.length);
            before < BYTES_AT_ONCE
        };
        let now = &reads[..reads.iter().take_while(has_room).count()];
        let addresses = now.iter().map(|(at, trails)| trails[0].segment.address_of(*at));
        let mut stored = reader.fetch_all(&addresses.collect::<Result<Vec<_>, _>>()?).into_iter();
        for &(at, trails) in now {
            let segment = trails[0].segment;
            reads = &reads[1..];
            match segment.check(reader, at, stored.next().ok_or_else(|| segment.damaged())?) {
                Ok(bytes) => search(bytes, trails),
                Err(failure) if at != trails[0].place.block && may_spare_a_block(&failure) => {
                    let blocks = trails.chunk_by(|a, b| a.place.block == b.place.block);
                    let singly = Vec::from_iter(blocks.map(|it| (it[0].place.block, it)));
                    read_all(reader, &singly, search)?;
                    // The source may have stopped at that failure.
                    break;
                }
                Err(failure) => return Err(failure),
            }
        }
    }
    Ok(())
}
