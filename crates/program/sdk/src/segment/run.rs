//! A series of segments whose keys do not overlap, and the walk through it.

use super::cache::BlockRole;
use super::cursor::{KeyBounds, PageSource, SortedPage};
use super::file::SealedSegment;
use super::index::IndexBlock;
use super::pointer::BlockPointer;
use super::reader::{ReadFailure, SegmentReader};
use crate::wiped::Wiped;
use std::sync::Arc;

/// A walk that has read this many blocks is a scan. It then reads whole groups, and spares the cache.
const BLOCKS_BEFORE_SPANS: usize = 8;

/// A segment from one of its keys on. A merge has taken those before.
#[derive(Clone)]
pub(super) struct SegmentPart {
    pub first_key: Wiped,
    pub is_whole: bool,
    pub segment: Arc<SealedSegment>,
}

/// In the order of their keys.
pub(super) type RunParts = Arc<Vec<SegmentPart>>;

/// Those that can hold `key` or a later one.
pub(super) fn parts_from<'a>(parts: &'a [SegmentPart], key: &[u8]) -> &'a [SegmentPart] {
    &parts[parts.partition_point(|part| part.segment.last_key[..] < *key)..]
}

/// One level of a walk: an index, and the place of the next child to read.
struct IndexPlace {
    block: Arc<Wiped>,
    next: usize,
}

pub(super) struct RunWalk {
    parts: RunParts,
    /// The part that it is in, and the next group of that. None before the first read.
    part: Option<usize>,
    group: Option<usize>,
    index: Option<IndexPlace>,
    blocks_read: usize,
}

impl RunWalk {
    pub fn boxed(parts: &RunParts) -> Box<dyn PageSource> {
        Box::new(Self {
            parts: parts.clone(),
            part: None,
            group: None,
            index: None,
            blocks_read: 0,
        })
    }

    /// For a merge, which reads all that follows.
    pub fn scanning(parts: &RunParts) -> Box<dyn PageSource> {
        let (parts, blocks_read) = (parts.clone(), BLOCKS_BEFORE_SPANS);
        Box::new(Self { parts, part: None, group: None, index: None, blocks_read })
    }
}

impl PageSource for RunWalk {
    fn next_page(
        &mut self,
        reader: SegmentReader,
        bounds: &KeyBounds,
    ) -> Result<Option<SortedPage>, ReadFailure> {
        let parts = &self.parts[..];
        let at =
            self.part.get_or_insert_with(|| parts.len() - parts_from(parts, &bounds.start).len());
        while let Some(part) = parts.get(*at).filter(|part| bounds.ends_after(&part.first_key)) {
            let (segment, from) = (&part.segment, bounds.start.as_slice().max(&part.first_key));
            let damaged = || segment.damaged();
            let page = |bytes| SortedPage::starting_at(from, bytes);
            if let Some(IndexPlace { block, next }) = &mut self.index {
                let index = IndexBlock::parse(block).ok_or_else(damaged)?;
                if *next < index.children() {
                    let child = index.child(*next).ok_or_else(damaged)?;
                    if !bounds.ends_after(child.bound) {
                        break;
                    }
                    (*next, self.blocks_read) = (*next + 1, self.blocks_read + 1);
                    let block = segment.cached(reader, child.pointer, BlockRole::Data)?;
                    return Ok(Some(page(block)));
                }
                self.index = None;
            }
            let root = IndexBlock::parse(segment.root(reader)?).ok_or_else(damaged)?;
            let next = self.group.or_else(|| root.seek(from)).ok_or_else(damaged)?;
            if next == root.children() {
                (*at, self.group) = (*at + 1, None);
                continue;
            }
            let group = root.child(next).ok_or_else(damaged)?;
            if !bounds.ends_after(group.bound) {
                break;
            }
            self.group = Some(next + 1);
            if self.blocks_read >= BLOCKS_BEFORE_SPANS {
                let span = BlockPointer::decode(group.more.first().ok_or_else(damaged)?);
                return Ok(Some(page(segment.read(reader, span)?)));
            }
            let block = segment.cached(reader, group.pointer, BlockRole::Index)?;
            let next =
                IndexBlock::parse(&block).and_then(|it| it.seek(from)).ok_or_else(damaged)?;
            self.index = Some(IndexPlace { block, next });
        }
        Ok(None)
    }
}
