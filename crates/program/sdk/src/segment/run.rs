//! A series of segments whose keys do not overlap, and the walk through it.

use super::cache::BlockRole;
use super::cursor::{KeyBounds, PageSource, SortedPage};
use super::file::SealedSegment;
use super::index::{IndexBlock, IndexChild};
use super::pointer::BlockPointer;
use super::reader::{ReadFailure, SegmentReader};
use crate::wiped::Wiped;
use std::collections::VecDeque;
use std::io::ErrorKind::{TimedOut, WouldBlock};
use std::sync::Arc;

/// A walk that has read this many blocks is a scan. It then reads whole groups, and spares the cache.
const BLOCKS_BEFORE_SPANS: usize = 8;
/// A scan reads more spans at the same time as it goes on, up to this many bytes of them.
const MOST_BYTES_AHEAD: u64 = 3 << 19;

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
    /// None once it has failed.
    span: Option<BlockPointer>,
}

pub(super) struct RunWalk {
    parts: RunParts,
    /// The part that it is in, and the next group of that. None before the first read.
    part: Option<usize>,
    group: Option<usize>,
    index: Option<IndexPlace>,
    blocks_read: usize,
    spans_read: usize,
    /// The data of the groups that come next.
    ahead: VecDeque<Arc<Wiped>>,
}

impl RunWalk {
    pub fn boxed(parts: &RunParts) -> Box<dyn PageSource> {
        Self::after(0, parts)
    }

    /// For a merge, which reads all that follows.
    pub fn scanning(parts: &RunParts) -> Box<dyn PageSource> {
        Self::after(BLOCKS_BEFORE_SPANS, parts)
    }

    fn after(blocks_read: usize, parts: &RunParts) -> Box<dyn PageSource> {
        let (part, group, index, spans_read, ahead) = Default::default();
        Box::new(Self { parts: parts.clone(), part, group, index, blocks_read, spans_read, ahead })
    }
}

/// Whether the blocks of a span that has failed are worth reading singly, since nobody may want the bad one.
pub(super) fn may_spare_a_block(failure: &ReadFailure) -> bool {
    !matches!(failure.error.kind(), TimedOut | WouldBlock)
}

/// The data of the first of `spans`, or None if its blocks must be read singly. The others are read at the same time,
/// and go to `ahead` up to the first that fails. A scan that gets that far reads it again.
fn read_spans(
    reader: SegmentReader,
    segment: &SealedSegment,
    spans: &[BlockPointer],
    ahead: &mut VecDeque<Arc<Wiped>>,
) -> Result<Option<Arc<Wiped>>, ReadFailure> {
    let singly = |failure| if may_spare_a_block(&failure) { Ok(None) } else { Err(failure) };
    let keep = |at: &BlockPointer, span: &Arc<Wiped>| {
        reader.cache.iter().for_each(|cache| cache.spans.insert(at.id(), span));
    };
    if let [at] = spans {
        return segment.read(reader, *at).inspect(|span| keep(at, span)).map(Some).or_else(singly);
    }
    let addresses = spans.iter().map(|at| segment.address_of(*at));
    let stored = reader.fetch_all(&addresses.collect::<Result<Vec<_>, _>>()?);
    let mut checked = (spans.iter().zip(stored))
        .map(|(at, stored)| segment.check(reader, *at, stored).inspect(|span| keep(at, span)));
    let first = checked.next().ok_or_else(|| segment.damaged())?;
    first.inspect(|_| ahead.extend(checked.map_while(Result::ok))).map(Some).or_else(singly)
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
            if let Some(IndexPlace { block, next, span }) = &mut self.index {
                let index = IndexBlock::parse(block).ok_or_else(damaged)?;
                if *next < index.children() {
                    let child = index.child(*next).ok_or_else(damaged)?;
                    if !bounds.ends_after(child.bound) {
                        break;
                    }
                    let further = index.child(*next + BLOCKS_BEFORE_SPANS);
                    if self.blocks_read >= BLOCKS_BEFORE_SPANS
                        && further.is_some_and(|it| bounds.ends_after(it.bound))
                        && let Some(span) = span.take()
                        && let Some(bytes) = read_spans(reader, segment, &[span], &mut self.ahead)?
                    {
                        let rest = SortedPage::starting_at(from.max(child.bound), bytes);
                        self.index = None;
                        return Ok(Some(rest));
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
            let span_of = |group: &IndexChild| group.more.first().map(BlockPointer::decode);
            let span = span_of(&group).ok_or_else(damaged)?;
            let recent = || reader.cache?.spans.get(span.id());
            if let Some(bytes) = self.ahead.pop_front().or_else(recent) {
                (self.blocks_read, self.spans_read) = (BLOCKS_BEFORE_SPANS, self.spans_read + 1);
                return Ok(Some(page(bytes)));
            }
            let is_scanning = self.blocks_read >= BLOCKS_BEFORE_SPANS;
            if is_scanning {
                let most = self.spans_read / 2;
                let mut room = MOST_BYTES_AHEAD.saturating_sub(span.length.into());
                let later = (next + 1..root.children()).take(most).map_while(|at| {
                    let span = span_of(&root.child(at).filter(|it| bounds.ends_after(it.bound))?)?;
                    room = room.checked_sub(span.length.into())?;
                    Some(span)
                });
                let spans = Vec::from_iter(std::iter::once(span).chain(later));
                self.spans_read += 1;
                if let Some(bytes) = read_spans(reader, segment, &spans, &mut self.ahead)? {
                    return Ok(Some(page(bytes)));
                }
            }
            let block = segment.cached(reader, group.pointer, BlockRole::Index)?;
            let next =
                IndexBlock::parse(&block).and_then(|it| it.seek(from)).ok_or_else(damaged)?;
            self.index = Some(IndexPlace { block, next, span: (!is_scanning).then_some(span) });
        }
        Ok(None)
    }
}
