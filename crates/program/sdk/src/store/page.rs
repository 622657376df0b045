//! A run of sorted entries, small enough to search and shift on each write.

use crate::format::entry::{Entries, KeyChange};
use crate::segment::SortedPage;
use crate::wiped::Wiped;
use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

/// A page is split past this size, unless it holds a single entry.
pub(super) const PAGE_BYTES: usize = 4096;
/// A page grows by this much more than it must, so that few writes move it.
const SLACK_BYTES: usize = 256;

/// Clones share the bytes until one is changed.
#[derive(Clone)]
pub(crate) struct StorePage {
    /// Of the first key. It settles most comparisons without touching the bytes.
    lead: Lead,
    bytes: Arc<Wiped>,
}

pub(super) struct ReplacedEntry {
    pub encoded_len: usize,
    pub is_deletion: bool,
}

/// The start of a key, as numbers that never sort against the key's order. A prefix such as
/// `account/` fills the first.
pub(super) type Lead = (u64, u64);

pub(super) fn lead_of(key: &[u8]) -> Lead {
    let padded = || std::array::from_fn(|at| key.get(at).copied().unwrap_or(0));
    let lead = u128::from_be_bytes(key.first_chunk().copied().unwrap_or_else(padded));
    ((lead >> 64) as u64, lead as u64)
}

fn first_key(bytes: &[u8]) -> &[u8] {
    Entries(bytes).next().map_or(&[], |entry| entry.key)
}

impl StorePage {
    pub fn new(bytes: Vec<u8>) -> Self {
        Self { lead: lead_of(first_key(&bytes)), bytes: Arc::new(Wiped(bytes)) }
    }

    pub fn of(entry: KeyChange<'_>) -> Self {
        let mut bytes = Vec::with_capacity(entry.encoded_len());
        entry.append_to(&mut bytes);
        Self::new(bytes)
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    #[cfg(test)]
    pub(super) fn capacity(&self) -> usize {
        self.bytes.capacity()
    }

    pub fn entries(&self) -> Entries<'_> {
        Entries(&self.bytes)
    }

    pub fn first_key(&self) -> &[u8] {
        first_key(&self.bytes)
    }

    /// Whether its first key is `key` or an earlier one.
    pub(super) fn starts_by(&self, lead: Lead, key: &[u8]) -> bool {
        self.lead.cmp(&lead).then_with(|| first_key(&self.bytes).cmp(key)).is_le()
    }

    /// How far `key` is after its first key, if the two are alike and end in big-endian numbers.
    pub(super) fn distance_to(&self, lead: Lead, key: &[u8]) -> Option<isize> {
        let number = |key: &[u8]| key.last_chunk().copied().map(i32::from_be_bytes);
        let first = (self.lead.0 == lead.0).then(|| self.first_key())?;
        Some(number(key)?.wrapping_sub(number(first)?) as isize)
    }

    /// Whether it has entries, and all of their keys come before `key`.
    pub(super) fn ends_before(&self, key: &[u8]) -> bool {
        self.entries().last().is_some_and(|last| last.key < key)
    }

    /// Where `key`'s entry is, or the empty range where it would go.
    fn find(&self, key: &[u8]) -> Range<usize> {
        self.bytes.warm();
        let mut at = 0;
        for entry in self.entries() {
            match entry.key.cmp(key) {
                Ordering::Less => at += entry.encoded_len(),
                Ordering::Equal => return at..at + entry.encoded_len(),
                Ordering::Greater => break,
            }
        }
        at..at
    }

    pub(super) fn entry(&self, key: &[u8]) -> Option<KeyChange<'_>> {
        Entries(&self.bytes[self.find(key)]).next()
    }

    pub(super) fn share_entry(&self, key: &[u8]) -> Option<SortedPage> {
        let place = self.find(key);
        let shared = || SortedPage { bytes: self.bytes.clone(), offset: place.start };
        (!place.is_empty()).then(shared)
    }

    pub(super) fn share_from(&self, key: &[u8]) -> SortedPage {
        SortedPage::starting_at(key, self.bytes.clone())
    }

    /// Takes out any entry for that key, and puts `entry` in its place if that `stays`.
    pub(super) fn apply(&mut self, entry: KeyChange<'_>, stays: bool) -> Option<ReplacedEntry> {
        let place = self.find(entry.key);
        let replaced = Entries(&self.bytes[place.clone()]).next().map(|old| ReplacedEntry {
            encoded_len: place.len(),
            is_deletion: old.value.is_none(),
        });
        let (bytes, is_first) = (Arc::make_mut(&mut self.bytes), place.start == 0);
        match stays {
            true => entry.write_over(resize(bytes, place, entry.encoded_len())),
            false => _ = resize(bytes, place, 0),
        }
        if is_first {
            self.lead = lead_of(first_key(bytes));
        }
        replaced
    }
}

/// Makes `place` `length` bytes long. It never lets the allocator move, and so leak, the data.
fn resize(bytes: &mut Wiped, place: Range<usize>, length: usize) -> &mut [u8] {
    let before = bytes.len();
    let after = before - place.len() + length;
    let spare = 2 * SLACK_BYTES + after / 8;
    if after > bytes.capacity() || bytes.capacity() > after + spare {
        let mut moved = Vec::with_capacity(after + SLACK_BYTES);
        moved.extend_from_slice(&bytes[..place.start]);
        moved.resize(place.start + length, 0);
        moved.extend_from_slice(&bytes[place.end..]);
        *bytes = Wiped(moved);
    } else if after != before {
        bytes.resize(after.max(before), 0);
        bytes.copy_within(place.end..before, place.start + length);
        bytes[after..].fill(0);
        bytes.truncate(after);
    }
    &mut bytes[place.start..place.start + length]
}

/// Cuts a run of entries into pages of at most `size` bytes, or of one larger entry.
pub(super) fn paginate(mut run: &[u8], size: usize) -> impl Iterator<Item = StorePage> {
    std::iter::from_fn(move || {
        let mut lengths = Entries(run).map(|entry| entry.encoded_len());
        let mut cut = lengths.next()?;
        while let Some(length) = lengths.next().filter(|length| cut + length <= size) {
            cut += length;
        }
        let page;
        (page, run) = run.split_at(cut);
        Some(StorePage::new(page.to_vec()))
    })
}
