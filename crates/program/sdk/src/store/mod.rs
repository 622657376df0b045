//! A volume's keys and values in memory: sorted entries, packed into shared pages.
//!
//! A snapshot copies only pointers, a checkpoint is the pages end to end, and a volume
//! takes little more memory than its data.

mod merge;
mod page;

pub(crate) use merge::Unmerged;
pub(crate) use page::StorePage;

use crate::format::entry::{self, Entries, KeyChange};
use page::{PAGE_BYTES, lead_of, paginate};
use std::sync::atomic::{AtomicU32, Ordering};

/// A page below this size is joined with a neighbour, if both fit in one.
const SPARSE_BYTES: usize = PAGE_BYTES / 4;

#[derive(Default)]
pub(crate) struct Store {
    /// None of them is empty.
    pages: Vec<StorePage>,
    keys: usize,
    live_bytes: usize,
    /// Where recent searches ended. They are only guesses, so a write need not amend them.
    recent_pages: [AtomicU32; 16],
}

impl Store {
    pub fn keys(&self) -> usize {
        self.keys
    }

    /// The sum of its keys and values.
    pub fn live_bytes(&self) -> usize {
        self.live_bytes
    }

    /// What its entries take in a checkpoint.
    pub fn encoded_bytes(&self) -> usize {
        self.live_bytes + self.keys * entry::HEADER_LEN
    }

    /// The only page that can hold `key`.
    ///
    /// Among keys with a long common prefix each step of a search misses the cache twice. So this
    /// first tries the page that a similar key had, then the last page, where a load appends, and
    /// then counts on from the former, which finds any of a database's numbered blocks.
    fn page_for(&self, key: &[u8]) -> usize {
        let (lead, later) = (lead_of(key), self.pages.get(1..).unwrap_or_default());
        let starts_by = |page: &StorePage| page.starts_by(lead, key);
        let is_right = |&at: &usize| {
            let Some((before, after)) = later.split_at_checked(at) else { return false };
            before.last().is_none_or(starts_by) && !after.first().is_some_and(starts_by)
        };
        let slot = key.len() + usize::from(key.last().copied().unwrap_or(0));
        let recent = &self.recent_pages[slot % self.recent_pages.len()];
        let near = recent.load(Ordering::Relaxed) as usize;
        let counted = || near.checked_add_signed(self.pages.get(near)?.distance_to(lead, key)?);
        let guess = [near, later.len()].into_iter().find(is_right);
        let at = guess.or_else(|| counted().filter(is_right));
        let at = at.unwrap_or_else(|| later.partition_point(starts_by));
        recent.store(at as u32, Ordering::Relaxed);
        at
    }

    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        self.pages.get(self.page_for(key))?.get(key)
    }

    /// The pages that can hold a key from `start` on.
    pub fn pages_from(&self, start: &[u8]) -> &[StorePage] {
        &self.pages[self.page_for(start)..]
    }

    pub fn apply(&mut self, entry: KeyChange<'_>) {
        if self.pages.is_empty() {
            self.pages.push(StorePage::new(Vec::new()));
        }
        let at = self.page_for(entry.key);
        if entry.encoded_len() > PAGE_BYTES && self.pages[at].ends_before(entry.key) {
            // It would be split off at once, which would copy it and its neighbour twice more.
            self.pages.insert(at + 1, StorePage::of(entry));
            self.keys += 1;
            self.live_bytes += entry.live_len();
            return;
        }
        let replaced = self.pages[at].apply(entry);
        self.keys =
            self.keys + usize::from(entry.value.is_some()) - usize::from(replaced.is_some());
        self.live_bytes = self.live_bytes + entry.live_len() - replaced.unwrap_or(0);
        self.rebalance(at);
    }

    fn rebalance(&mut self, at: usize) {
        let page = self.pages[at].bytes();
        if page.is_empty() {
            self.pages.remove(at);
            self.join_with_previous(at);
        } else if page.len() > PAGE_BYTES && Entries(page).nth(1).is_some() {
            let parts: Vec<_> = paginate(page, PAGE_BYTES * 2 / 3).collect();
            let end = at + parts.len();
            self.pages.splice(at..=at, parts);
            self.join_with_previous(end);
            self.join_with_previous(at);
        } else if page.len() < SPARSE_BYTES {
            self.join_with_previous(at + 1);
            self.join_with_previous(at);
        }
    }

    fn join_with_previous(&mut self, at: usize) {
        let Some([first, second]) = self.pages.get(at.saturating_sub(1)..=at) else { return };
        let parts = [first.bytes(), second.bytes()];
        let [first, second] = parts.map(<[u8]>::len);
        if first.min(second) < SPARSE_BYTES && first + second <= PAGE_BYTES {
            self.pages[at - 1] = StorePage::new(parts.concat());
            self.pages.remove(at);
        }
    }

    /// The pages as they are now. Later writes copy a page before they change it.
    pub fn snapshot(&self) -> Vec<StorePage> {
        self.pages.clone()
    }

    /// Adds a run of a snapshot's entries, all after those already here.
    pub fn restore(&mut self, run: &[u8]) {
        paginate(run, PAGE_BYTES).for_each(|page| self.append(page));
    }

    fn append(&mut self, page: StorePage) {
        for entry in page.entries() {
            self.keys += 1;
            self.live_bytes += entry.live_len();
        }
        self.pages.push(page);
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
        let set = |store: &mut Store, key: u32, length: Option<usize>| {
            let value = length.map(|length| vec![0; length]);
            store.apply(KeyChange { key: &key.to_be_bytes(), value: value.as_deref() });
        };
        let orders: [fn(u32) -> u32; 3] = [|n| n, |n| KEYS - 1 - n, |n| n * 1237 % KEYS];
        for (order, long) in orders.iter().flat_map(|it| [100, 3000, 8000, 20_000].map(|n| (it, n)))
        {
            let mut stores: [Store; 3] = Default::default();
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
                let held: usize = store.pages.iter().map(|page| page.capacity() + PAGE_COST).sum();
                assert!(held < store.encoded_bytes() * 3 / 2, "{long}: {held} bytes");
            }
        }
    }

    #[test]
    fn a_guessed_page_is_never_wrong_as_pages_come_and_go() {
        let (mut store, mut model, mut random) = (Store::default(), BTreeMap::new(), 1_u64);
        let mut below = |limit: u64| {
            random = random * 48271 % 0x7fff_ffff;
            random % limit
        };
        for step in 0..20_000_u32 {
            let name: &[u8] = [&b""[..], b"long prefix/a", b"long prefix/b"][below(3) as usize];
            let key = [name, &(below(64) as u32).to_be_bytes()].concat();
            assert_eq!(store.get(&key), model.get(&key).map(Vec::as_slice));
            let length = [None, Some(10), Some(PAGE_BYTES), Some(PAGE_BYTES)][below(4) as usize];
            let value = length.map(|length| vec![step as u8; length]);
            store.apply(KeyChange { key: &key, value: value.as_deref() });
            match value {
                Some(value) => model.insert(key, value),
                None => model.remove(&key),
            };
        }
        let stored = store.pages.iter().flat_map(StorePage::entries);
        assert!(stored.map(|entry| entry.key).eq(model.keys().map(Vec::as_slice)));
    }
}
