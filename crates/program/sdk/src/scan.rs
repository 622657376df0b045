//! Reading a range of keys, without holding up any other call.
//!
//! Under the volume's lock a scan only takes shares in the store's pages. Their entries are read
//! afterwards, and a write that comes meanwhile copies the one page that it changes.

use crate::format::entry::KeyChange;
use crate::limits::MAX_PAGE;
use crate::store::{Store, StorePage};

/// Some keys that follow each other in byte order. The default is all of them.
///
/// ```
/// use tallyguard_sdk::KeyRange;
///
/// let march = KeyRange::prefix("visit/").starting_at("visit/03").before("visit/04");
/// assert!(march.contains(b"visit/03-31") && !march.contains(b"visit/04"));
/// ```
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct KeyRange {
    start: Vec<u8>,
    end: Option<Vec<u8>>,
}

impl KeyRange {
    /// The keys that start with `prefix`.
    pub fn prefix(prefix: impl AsRef<[u8]>) -> Self {
        let start = prefix.as_ref().to_vec();
        let last = start.iter().rposition(|&byte| byte < u8::MAX);
        Self { end: last.map(|last| [&start[..last], &[start[last] + 1]].concat()), start }
    }

    /// Leaves out the keys before `key`.
    #[must_use]
    pub fn starting_at(self, key: impl AsRef<[u8]>) -> Self {
        Self { start: self.start.max(key.as_ref().to_vec()), ..self }
    }

    /// Leaves out `key` and those after it.
    #[must_use]
    pub fn before(self, key: impl AsRef<[u8]>) -> Self {
        Self { end: self.end.into_iter().chain([key.as_ref().to_vec()]).min(), ..self }
    }

    /// The least key that it can hold.
    pub fn start(&self) -> &[u8] {
        &self.start
    }

    /// Whether `key` is one of its keys.
    pub fn contains(&self, key: &[u8]) -> bool {
        self.start() <= key && self.ends_after(key)
    }

    fn ends_after(&self, key: &[u8]) -> bool {
        self.end.as_deref().is_none_or(|end| key < end)
    }

    /// Those of some sorted entries that it holds.
    pub(crate) fn select<'a, I: Iterator<Item = KeyChange<'a>>>(
        self,
        entries: I,
    ) -> impl Iterator<Item = KeyChange<'a>> + use<'a, I> {
        let (start, before_end) = (self.start, Self { start: Vec::new(), end: self.end });
        let from_start = entries.skip_while(move |entry| *entry.key < *start);
        from_start.take_while(move |entry| before_end.ends_after(entry.key))
    }
}

/// The first keys of a range, with their values, as they were at one point.
#[derive(Clone)]
pub struct ScanPage {
    pages: Vec<StorePage>,
    range: KeyRange,
    /// The first key of the range that the page does not hold.
    next: Option<Vec<u8>>,
}

impl ScanPage {
    /// All of `range`.
    pub(crate) fn whole(store: &Store, range: KeyRange) -> Self {
        Self::within(store, range, usize::MAX)
    }

    /// About [`MAX_PAGE`] bytes of `range`.
    pub(crate) fn first(store: &Store, range: KeyRange) -> Self {
        Self::within(store, range, MAX_PAGE)
    }

    fn within(store: &Store, range: KeyRange, max_bytes: usize) -> Self {
        let mut rest =
            store.pages_from(range.start()).take_while(|it| range.ends_after(it.first_key()));
        // The first may hold no key of the range, and a page is empty only at the range's end.
        let (mut pages, mut bytes) = (Vec::from_iter(rest.next().cloned()), 0);
        while bytes < max_bytes
            && let Some(page) = rest.next()
        {
            bytes += page.bytes().len();
            pages.push(page.clone());
        }
        let next = rest.next().map(|page| page.first_key().to_vec());
        Self { pages, range: range.clone(), next }
    }

    /// Leaves all but the first `limit` keys to the next page.
    pub(crate) fn truncated(self, limit: usize) -> Self {
        let next = self.iter().nth(limit).map(|(key, _)| key.to_vec());
        Self { next: next.or(self.next), ..self }
    }

    /// The keys with their values, in byte order.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let range = self.next.iter().fold(self.range.clone(), KeyRange::before);
        let entries = range.select(self.pages.iter().flat_map(StorePage::entries));
        entries.filter_map(|entry| Some((entry.key, entry.value?)))
    }

    /// The range to scan for the next page. None if this is the last.
    pub fn rest(&self) -> Option<KeyRange> {
        self.next.as_ref().map(|next| self.range.clone().starting_at(next))
    }
}

/// It shows no key or value, since they are secret.
impl std::fmt::Debug for ScanPage {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.debug_struct("ScanPage").field("is_last", &self.next.is_none()).finish_non_exhaustive()
    }
}
