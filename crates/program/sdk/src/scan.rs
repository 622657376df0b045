//! What a scan gives.
//!
//! Of a volume that is all in memory, it takes shares in the table's pages. A write that comes meanwhile copies
//! the one page that it changes. Of any other, it copies the entries.

use crate::limits::{self, MAX_BORROWED, MAX_PAGE};
use crate::store::{Store, StorePage};
use crate::wiped::Wiped;
use crate::{Error, KeyCursor, KeyRange};

/// Copied entries are gathered into pages of about this size.
const COPIED_PAGE_BYTES: usize = 64 << 10;

/// Keys with their values, in byte order.
pub type Pairs = Vec<(Vec<u8>, Vec<u8>)>;

/// The first keys of a range, with their values, as they were at one point.
#[derive(Clone)]
pub struct ScanPage {
    pages: Vec<StorePage>,
    range: KeyRange,
    /// The first key of the range that the page does not hold.
    next: Option<Vec<u8>>,
}

impl ScanPage {
    pub(crate) fn check_limit(limit: usize) -> Result<(), Error> {
        let refusal = || Error::BadRequest("a page must have room for a key".into());
        if limit == 0 { Err(refusal()) } else { Ok(()) }
    }

    /// At most `limit` keys of `cursor`, which goes through `range`, and about [`MAX_PAGE`] bytes.
    pub(crate) fn copy_first(
        cursor: KeyCursor,
        range: KeyRange,
        limit: usize,
    ) -> Result<Self, Error> {
        Self::check_limit(limit)?;
        Self::copy(cursor, range, |keys, bytes| Ok(keys == limit || bytes >= MAX_PAGE))
    }

    pub(crate) fn copy_all(cursor: KeyCursor, range: KeyRange) -> Result<Self, Error> {
        Self::copy(cursor, range, |_, bytes| {
            limits::check("scan", bytes, MAX_BORROWED).map(|()| false)
        })
    }

    fn copy(
        mut cursor: KeyCursor,
        range: KeyRange,
        is_full: impl Fn(usize, usize) -> Result<bool, Error>,
    ) -> Result<Self, Error> {
        let mut page = Self { pages: Vec::new(), range, next: None };
        let (mut gathered, mut keys, mut bytes) = (Wiped::default(), 0, 0);
        while let Some(entry) = cursor.next_entry()? {
            if is_full(keys, bytes)? {
                page.next = Some(entry.key.to_vec());
                break;
            }
            (keys, bytes) = (keys + 1, bytes + entry.live_len());
            entry.append_to(gathered.with_room(entry.encoded_len()));
            if gathered.len() >= COPIED_PAGE_BYTES {
                page.pages.push(StorePage::new(gathered.to_vec()));
                gathered.set_to(&[]);
            }
        }
        page.pages.push(StorePage::new(std::mem::take(&mut gathered.0)));
        Ok(page)
    }

    /// About `max_bytes` of `range`, in a store that is only its table.
    pub(crate) fn share(store: &Store, range: KeyRange, max_bytes: usize) -> Self {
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
