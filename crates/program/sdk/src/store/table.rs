//! Keys and values in memory: sorted entries, packed into shared pages.
//!
//! A clone shares every page, a checkpoint is the pages end to end, and a table
//! takes little more memory than its data.

use super::key_filter::KeyFilter;
use super::page::{PAGE_BYTES, StorePage, lead_of, paginate};
use super::page_list::PageList;
use crate::format::entry::{self, Entries, KeyChange};
use crate::segment::{KeyBounds, PageSource, ReadFailure, SegmentReader, SortedPage, TableSize};
use std::sync::atomic::{AtomicU32, Ordering};

/// A page below this size is joined with a neighbour, if both fit in one.
const SPARSE_BYTES: usize = PAGE_BYTES / 4;

#[derive(Clone, Default)]
pub(crate) struct MemoryTable {
    /// None of them is empty.
    pub(super) pages: PageList,
    /// Deletions included, here and in the bytes.
    pub(super) entries: usize,
    pub(super) deletions: usize,
    pub encoded_bytes: usize,
    /// Of all that it has had.
    longest_key: usize,
    recent_pages: RecentPages,
    /// It has had every key that was counted. Only a table above runs has one.
    filter: Option<KeyFilter>,
}

/// Where recent searches ended. They are only guesses, so a write need not amend them.
#[derive(Default)]
struct RecentPages([AtomicU32; 16]);

impl Clone for RecentPages {
    fn clone(&self) -> Self {
        Self(self.0.each_ref().map(|place| place.load(Ordering::Relaxed).into()))
    }
}

impl MemoryTable {
    /// An empty one, which will get about so many keys.
    pub(super) fn with_a_filter(keys: usize) -> Self {
        Self { filter: Some(KeyFilter::new(keys)), ..Self::default() }
    }

    /// The sum of its keys and values.
    pub(super) fn live_bytes(&self) -> usize {
        self.encoded_bytes - self.entries * entry::HEADER_LEN
    }

    pub(super) fn size(&self) -> TableSize {
        let (bytes, entries) = (self.encoded_bytes as u64, self.entries as u64);
        TableSize { bytes, entries, longest_key: self.longest_key as u64 }
    }

    /// The only page that can hold `key`.
    ///
    /// Among keys with a long common prefix each step of a search misses the cache twice. So this
    /// first tries the page that a similar key had, then the last page, where a load appends, and
    /// then counts on from the former, which finds any of a database's numbered blocks.
    pub(super) fn page_for(&self, key: &[u8]) -> usize {
        let Some(last @ 1..) = self.pages.len().checked_sub(1) else { return 0 };
        let lead = lead_of(key);
        let starts_by = |page: &StorePage| page.starts_by(lead, key);
        let is_right = |&at: &usize| {
            (at == 0 || self.pages.get(at).is_some_and(starts_by))
                && !self.pages.get(at + 1).is_some_and(starts_by)
        };
        let slot = key.len() + usize::from(key.last().copied().unwrap_or(0));
        let recent = &self.recent_pages.0[slot % self.recent_pages.0.len()];
        let near = recent.load(Ordering::Relaxed) as usize;
        let counted = || near.checked_add_signed(self.pages.get(near)?.distance_to(lead, key)?);
        let guess = [near, last].into_iter().find(is_right);
        let at = guess.or_else(|| counted().filter(is_right));
        let at = at.unwrap_or_else(|| self.pages.last_where(starts_by));
        recent.store(at as u32, Ordering::Relaxed);
        at
    }

    /// None if it has no entry for `key`, and `Some(None)` if that is a deletion.
    pub(super) fn peek(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        Some(self.page_with(key)?.entry(key)?.value)
    }

    /// The page that has an entry for `key`, from that entry on.
    pub(super) fn find(&self, key: &[u8]) -> Option<SortedPage> {
        self.page_with(key)?.share_entry(key)
    }

    fn page_with(&self, key: &[u8]) -> Option<&StorePage> {
        let lacks_it = self.filter.as_ref().is_some_and(|filter| filter.rules_out(key));
        if lacks_it { None } else { self.pages.get(self.page_for(key)) }
    }

    /// A deletion stays as an entry if `keeps_deletions`, to hide what lies beneath the table.
    pub(super) fn apply(&mut self, entry: KeyChange<'_>, keeps_deletions: bool) {
        if self.pages.len() == 0 {
            self.pages.insert(0, StorePage::new(Vec::new()));
        }
        let (at, stays) = (self.page_for(entry.key), keeps_deletions || entry.value.is_some());
        if stays {
            self.count(entry);
        }
        if entry.encoded_len() > PAGE_BYTES && self.pages[at].ends_before(entry.key) {
            // It would be split off at once, which would copy it and its neighbour twice more.
            return self.pages.insert(at + 1, StorePage::of(entry));
        }
        let page = self.pages.get_mut(at);
        if let Some(replaced) = page.apply(entry, stays) {
            self.entries -= 1;
            self.deletions -= usize::from(replaced.is_deletion);
            self.encoded_bytes -= replaced.encoded_len;
        }
        if !(SPARSE_BYTES..=PAGE_BYTES).contains(&page.bytes().len()) {
            self.rebalance(at);
        }
    }

    fn count(&mut self, entry: KeyChange<'_>) {
        self.filter.iter().for_each(|filter| filter.add(entry.key));
        self.entries += 1;
        self.deletions += usize::from(entry.value.is_none());
        self.encoded_bytes += entry.encoded_len();
        self.longest_key = self.longest_key.max(entry.key.len());
    }

    fn rebalance(&mut self, at: usize) {
        let page = self.pages[at].bytes();
        if page.is_empty() {
            self.pages.remove(at);
            self.join_with_previous(at);
        } else if page.len() > PAGE_BYTES && Entries(page).nth(1).is_some() {
            let parts: Vec<_> = paginate(page, PAGE_BYTES * 2 / 3).collect();
            let end = at + parts.len();
            for (place, part) in (at..).zip(parts) {
                match place == at {
                    true => *self.pages.get_mut(at) = part,
                    false => self.pages.insert(place, part),
                }
            }
            self.join_with_previous(end);
            self.join_with_previous(at);
        } else if page.len() < SPARSE_BYTES {
            self.join_with_previous(at + 1);
            self.join_with_previous(at);
        }
    }

    fn join_with_previous(&mut self, at: usize) {
        let Some(second) = self.pages.get(at).filter(|_| at > 0) else { return };
        let parts = [self.pages[at - 1].bytes(), second.bytes()];
        let [first, second] = parts.map(<[u8]>::len);
        if first.min(second) < SPARSE_BYTES && first + second <= PAGE_BYTES {
            *self.pages.get_mut(at - 1) = StorePage::new(parts.concat());
            self.pages.remove(at);
        }
    }

    /// Adds sorted entries, all after those already here.
    pub(super) fn restore(&mut self, run: &[u8]) {
        paginate(run, PAGE_BYTES).for_each(|page| self.append(page));
    }

    pub(super) fn append(&mut self, page: StorePage) {
        page.entries().for_each(|entry| self.count(entry));
        self.pages.insert(self.pages.len(), page);
    }

    pub fn walk(&self) -> Box<dyn PageSource> {
        Box::new(TableWalk { table: self.clone(), next: None })
    }
}

struct TableWalk {
    table: MemoryTable,
    next: Option<usize>,
}

impl PageSource for TableWalk {
    fn next_page(
        &mut self,
        _: SegmentReader,
        bounds: &KeyBounds,
    ) -> Result<Option<SortedPage>, ReadFailure> {
        let at = self.next.unwrap_or_else(|| self.table.page_for(&bounds.start));
        self.next = Some(at + 1);
        Ok(self.table.pages.get(at).map(|page| page.share_from(&bounds.start)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeMap;

    #[test]
    fn memory_follows_the_live_data_as_values_are_shortened_and_keys_deleted() {
        const KEYS: u32 = 4000;
        /// A page's pointer and its allocations' headers.
        const PAGE_COST: usize = 96;
        let set = |store: &mut MemoryTable, key: u32, length: Option<usize>| {
            let value = length.map(|length| vec![0; length]);
            store.apply(KeyChange { key: &key.to_be_bytes(), value: value.as_deref() }, false);
        };
        let orders: [fn(u32) -> u32; 3] = [|n| n, |n| KEYS - 1 - n, |n| n * 1237 % KEYS];
        for (order, long) in orders.iter().flat_map(|it| [100, 3000, 8000, 20_000].map(|n| (it, n)))
        {
            let mut stores: [MemoryTable; 3] = Default::default();
            let [at_once, later, thinned] = &mut stores;
            for key in (0..KEYS).map(order) {
                [&mut *at_once, later, thinned].into_iter().for_each(|it| set(it, key, Some(long)));
                set(at_once, key, Some(20));
            }
            for key in (0..KEYS).map(order) {
                set(later, key, Some(20));
                set(thinned, key, (key % 20 == 0).then_some(20));
            }
            for store in stores {
                let held: usize =
                    store.pages.iter_from(0).map(|page| page.capacity() + PAGE_COST).sum();
                assert!(held < store.encoded_bytes * 3 / 2, "{long}: {held} bytes");
            }
        }
    }

    #[test]
    fn a_guessed_page_is_never_wrong_as_pages_come_and_go() {
        let (mut store, mut model, mut random) = (MemoryTable::default(), BTreeMap::new(), 1_u64);
        let mut below = |limit: u64| {
            random = random * 48271 % 0x7fff_ffff;
            random % limit
        };
        for step in 0..20_000_u32 {
            let name: &[u8] = [&b""[..], b"long prefix/a", b"long prefix/b"][below(3) as usize];
            let key = [name, &(below(64) as u32).to_be_bytes()].concat();
            assert_eq!(store.peek(&key).flatten(), model.get(&key).map(Vec::as_slice));
            let length = [None, Some(10), Some(PAGE_BYTES), Some(PAGE_BYTES)][below(4) as usize];
            let value = length.map(|length| vec![step as u8; length]);
            store.apply(KeyChange { key: &key, value: value.as_deref() }, false);
            match value {
                Some(value) => model.insert(key, value),
                None => model.remove(&key),
            };
        }
        let stored = store.pages.iter_from(0).flat_map(StorePage::entries);
        assert!(stored.map(|entry| entry.key).eq(model.keys().map(Vec::as_slice)));
    }
}
