//! Walks several sorted layers as one, in which the newest entry for a key hides the others.

use super::reader::{ReadFailure, SegmentReader, SharedValue};
use crate::format::entry::{Entries, HEADER_LEN, KeyChange};
use crate::wiped::Wiped;
use std::sync::Arc;

/// Sorted entries that share a page of the table, or some blocks of a segment.
#[derive(Clone)]
pub(crate) struct SortedPage {
    pub bytes: Arc<Wiped>,
    /// Of its first entry.
    pub offset: usize,
}

impl SortedPage {
    /// Leaves out the entries before `key`.
    pub fn starting_at(key: &[u8], bytes: Arc<Wiped>) -> Self {
        let mut page = Self { bytes, offset: 0 };
        page.skip_to(key);
        page
    }

    pub fn skip_to(&mut self, key: &[u8]) {
        let before = Entries(&self.bytes[self.offset..]).take_while(|entry| entry.key < key);
        self.offset += before.map(|entry| entry.encoded_len()).sum::<usize>();
    }

    pub fn first(&self) -> Option<KeyChange<'_>> {
        Entries(&self.bytes[self.offset..]).next()
    }

    pub fn into_first_value(self) -> Option<SharedValue> {
        let entry = self.first()?;
        let start = self.offset + HEADER_LEN + entry.key.len();
        Some(SharedValue { place: start..start + entry.value?.len(), holder: self.bytes })
    }
}

/// From `start` on, and before `end`.
#[derive(Clone, Default)]
pub(crate) struct KeyBounds {
    pub start: Wiped,
    pub end: Option<Wiped>,
}

impl KeyBounds {
    pub fn new(start: &[u8], end: Option<&[u8]>) -> Self {
        Self { start: Wiped(start.to_vec()), end: end.map(|end| Wiped(end.to_vec())) }
    }

    pub fn ends_after(&self, key: &[u8]) -> bool {
        self.end.as_ref().is_none_or(|end| key < &end[..])
    }
}

/// One layer: a table or a run.
pub(crate) trait PageSource: Send + Sync {
    /// Its next entries, from the start of `bounds` on. They may be none, or pass the end.
    fn next_page(
        &mut self,
        reader: SegmentReader,
        bounds: &KeyBounds,
    ) -> Result<Option<SortedPage>, ReadFailure>;
}

struct CursorLayer {
    source: Box<dyn PageSource>,
    /// It starts at the layer's next entry. None at the layer's end.
    page: Option<SortedPage>,
}

impl CursorLayer {
    fn entry(&self) -> Option<KeyChange<'_>> {
        self.page.as_ref()?.first()
    }

    /// Moves past its entry if it has one, and returns that entry's length.
    fn step(&mut self, reader: SegmentReader, bounds: &KeyBounds) -> Result<usize, ReadFailure> {
        let passed = self.entry().map_or(0, |entry| entry.encoded_len());
        self.page.iter_mut().for_each(|page| page.offset += passed);
        while self.entry().is_none() {
            self.page = self.source.next_page(reader, bounds)?;
            if self.page.is_none() {
                break;
            }
        }
        self.page.take_if(|page| page.first().is_some_and(|it| !bounds.ends_after(it.key)));
        Ok(passed)
    }
}

/// It gives deletions too. After a failure it must not be used again.
pub(crate) struct MergedCursor {
    bounds: KeyBounds,
    /// Newest first.
    layers: Vec<CursorLayer>,
    /// The layers that have not ended, by their next keys and then their age.
    order: Vec<usize>,
    has_begun: bool,
    /// The entries that it has moved past, hidden ones included.
    pub passed_bytes: u64,
}

impl MergedCursor {
    /// It reads nothing, and is at no entry, until the first [`Self::advance`].
    pub fn new(newest_first: impl Iterator<Item = Box<dyn PageSource>>, bounds: KeyBounds) -> Self {
        let layers = Vec::from_iter(newest_first.map(|source| CursorLayer { source, page: None }));
        let order = (0..layers.len()).collect();
        Self { bounds, layers, order, has_begun: false, passed_bytes: 0 }
    }

    /// What holds the entry that it is at, from that entry on.
    pub fn page(&self) -> Option<&SortedPage> {
        self.layers[*self.order.first()?].page.as_ref()
    }

    pub fn entry(&self) -> Option<KeyChange<'_>> {
        self.page()?.first()
    }

    /// The least key that `layer` has left.
    pub(super) fn key_of(&self, layer: usize) -> Option<&[u8]> {
        self.layers[layer].entry().map(|entry| entry.key)
    }

    pub fn advance(&mut self, reader: SegmentReader) -> Result<(), ReadFailure> {
        let moving = match std::mem::replace(&mut self.has_begun, true) {
            false => self.order.len(),
            true => {
                let Some((first, others)) = self.order.split_first() else { return Ok(()) };
                let key = self.key_of(*first);
                1 + others.iter().take_while(|layer| self.key_of(**layer) == key).count()
            }
        };
        for at in (0..moving).rev() {
            let layer = self.order[at];
            self.passed_bytes += self.layers[layer].step(reader, &self.bounds)? as u64;
            match self.key_of(layer) {
                None => _ = self.order.remove(at),
                key => {
                    let is_before = |other: &&usize| (self.key_of(**other), **other) < (key, layer);
                    let overtaken = self.order[at + 1..].iter().take_while(is_before).count();
                    self.order[at..=at + overtaken].rotate_left(1);
                }
            }
        }
        Ok(())
    }

    /// Moves on to the next key that has a value.
    pub fn advance_to_live(&mut self, reader: SegmentReader) -> Result<(), ReadFailure> {
        self.advance(reader)?;
        while self.entry().is_some_and(|entry| entry.value.is_none()) {
            self.advance(reader)?;
        }
        Ok(())
    }
}
