//! A volume's keys and values in memory: sorted entries, packed into shared pages.
//!
//! A snapshot copies only pointers, a checkpoint is the pages end to end, and a volume
//! takes little more memory than its data.

use crate::format::entry::{Entries, Entry};
use std::ops::Range;
use std::sync::Arc;
use zeroize::Zeroizing;

/// A page is split past this size, unless it holds a single entry.
const PAGE_BYTES: usize = 4096;
/// Neighbours are joined when one falls below this size and both fit in a page.
const SPARSE_BYTES: usize = PAGE_BYTES / 4;
/// A page grows by this much more than it must, so that few writes move it.
const SLACK_BYTES: usize = 256;

/// One or more entries, none of them a deletion.
#[derive(Clone)]
pub(crate) struct Page(Zeroizing<Vec<u8>>);

impl Page {
    fn of(parts: &[&[u8]]) -> Arc<Self> {
        Arc::new(Self(Zeroizing::new(parts.concat())))
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    fn entries(&self) -> Entries<'_> {
        Entries(&self.0)
    }

    /// Where `key`'s entry is, or the empty range where it would go.
    fn find(&self, key: &[u8]) -> Range<usize> {
        let mut at = 0;
        for entry in self.entries() {
            match entry.key.cmp(key) {
                std::cmp::Ordering::Less => at += entry.encoded_len(),
                std::cmp::Ordering::Equal => return at..at + entry.encoded_len(),
                std::cmp::Ordering::Greater => break,
            }
        }
        at..at
    }

    /// Makes `place` `length` bytes long. It never lets the allocator move, and so leak, the data.
    fn resize(&mut self, place: Range<usize>, length: usize) -> &mut [u8] {
        let before = self.0.len();
        let after = before - place.len() + length;
        if after > self.0.capacity() || after + 2 * PAGE_BYTES < self.0.capacity() {
            let mut moved = Vec::with_capacity(after + SLACK_BYTES);
            moved.extend_from_slice(&self.0[..place.start]);
            moved.resize(place.start + length, 0);
            moved.extend_from_slice(&self.0[place.end..]);
            self.0 = Zeroizing::new(moved);
        } else if after != before {
            self.0.resize(after.max(before), 0);
            self.0.copy_within(place.end..before, place.start + length);
            self.0[after..].fill(0);
            self.0.truncate(after);
        }
        &mut self.0[place.start..place.start + length]
    }
}

/// Cuts a run of entries into pages of at most `size` bytes, or of one larger entry.
fn paginate(mut run: &[u8], size: usize) -> impl Iterator<Item = Arc<Page>> {
    std::iter::from_fn(move || {
        let mut lengths = Entries(run).map(|entry| entry.encoded_len());
        let mut cut = lengths.next()?;
        while let Some(length) = lengths.next().filter(|length| cut + length <= size) {
            cut += length;
        }
        let page;
        (page, run) = run.split_at(cut);
        Some(Page::of(&[page]))
    })
}

#[derive(Default)]
pub(crate) struct Store {
    pages: Vec<Arc<Page>>,
    keys: usize,
    live_bytes: usize,
}

impl Store {
    pub fn keys(&self) -> usize {
        self.keys
    }

    /// The sum of its keys and values.
    pub fn live_bytes(&self) -> usize {
        self.live_bytes
    }

    /// The only page that can hold `key`.
    fn page_for(&self, key: &[u8]) -> usize {
        let starts_by = |page: &Arc<Page>| page.entries().next().is_some_and(|it| it.key <= key);
        self.pages.get(1..).map_or(0, |later| later.partition_point(starts_by))
    }

    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        let page = self.pages.get(self.page_for(key))?;
        Entries(&page.0[page.find(key)]).next()?.value
    }

    /// The entries whose keys start with `prefix`, in order.
    pub fn scan<'a>(&'a self, prefix: &[u8]) -> impl Iterator<Item = Entry<'a>> {
        let entries = self.pages[self.page_for(prefix)..].iter().flat_map(|page| page.entries());
        let from_prefix = entries.skip_while(move |entry| entry.key < prefix);
        from_prefix.take_while(move |entry| entry.key.starts_with(prefix))
    }

    pub fn apply(&mut self, entry: Entry<'_>) {
        if self.pages.is_empty() {
            self.pages.push(Page::of(&[]));
        }
        let at = self.page_for(entry.key);
        let page = Arc::make_mut(&mut self.pages[at]);
        let place = page.find(entry.key);
        if let Some(old) = Entries(&page.0[place.clone()]).next() {
            self.keys -= 1;
            self.live_bytes -= old.live_len();
        }
        if entry.value.is_some() {
            entry.write_over(page.resize(place, entry.encoded_len()));
            self.keys += 1;
            self.live_bytes += entry.live_len();
        } else {
            page.resize(place, 0);
        }
        self.rebalance(at);
    }

    fn rebalance(&mut self, at: usize) {
        let page = &self.pages[at];
        let length = page.0.len();
        let fits = |next: &&Arc<Page>| length < SPARSE_BYTES && length + next.0.len() <= PAGE_BYTES;
        if length == 0 {
            self.pages.remove(at);
        } else if length > PAGE_BYTES && page.entries().nth(1).is_some() {
            let parts: Vec<_> = paginate(&page.0, PAGE_BYTES * 2 / 3).collect();
            self.pages.splice(at..=at, parts);
        } else if let Some(next) = self.pages.get(at + 1).filter(fits) {
            self.pages[at] = Page::of(&[&page.0, &next.0]);
            self.pages.remove(at + 1);
        }
    }

    /// The pages as they are now. Later writes copy a page before they change it.
    pub fn snapshot(&self) -> Vec<Arc<Page>> {
        self.pages.clone()
    }

    /// Adds a run of a snapshot's entries, all after those already here.
    pub fn restore(&mut self, run: &[u8]) {
        for entry in Entries(run) {
            self.keys += 1;
            self.live_bytes += entry.live_len();
        }
        self.pages.extend(paginate(run, PAGE_BYTES));
    }
}
