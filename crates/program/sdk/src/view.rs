//! What the closure of a read or a transaction sees.

use crate::changes::Changes;
use crate::format::entry::{Entries, KeyChange, overlay};
use crate::lent::LentEntries;
use crate::segment::SegmentReader;
use crate::store::{Store, StorePage};
use crate::wiped::Wiped;
use crate::{Error, KeyCursor, KeyRange, ScanPage};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::OnceLock;

/// A range is copied in batches that double up to this, so that a short look reads little.
const MOST_BYTES_A_BATCH: usize = 64 << 10;

/// The volume at one point: after every earlier call, and before every later one.
///
/// In a large volume its calls may read the disk. If such a read fails, so does the call that the closure
/// belongs to, whatever the closure does next, and nothing is written. The methods that cannot return the error
/// leave the closure at once, by unwinding.
pub struct View<'a> {
    pub(crate) store: &'a Store,
    pub(crate) changes: Changes,
    reader: SegmentReader<'a>,
    lent: OnceLock<Box<LentEntries>>,
    failure: OnceLock<Error>,
}

impl<'a> View<'a> {
    pub(crate) fn new(store: &'a Store, reader: SegmentReader<'a>) -> Self {
        let (changes, lent, failure) = Default::default();
        Self { store, changes, reader, lent, failure }
    }

    /// Gives what `body` returns, unless one of its reads failed.
    pub(crate) fn show_to<T>(&self, body: impl FnOnce(&Self) -> T) -> Result<T, Error> {
        self.outcome(catch_unwind(AssertUnwindSafe(|| body(self))))
    }

    /// Of a closure that has returned or unwound.
    pub(crate) fn outcome<T>(&self, ended: std::thread::Result<T>) -> Result<T, Error> {
        match self.failure.get() {
            Some(failure) => Err(failure.clone()),
            None => Ok(ended.unwrap_or_else(|panic| resume_unwind(panic))),
        }
    }

    pub(crate) fn into_changes(mut self) -> Changes {
        self.lent.get().iter().for_each(|read| self.changes.mark_if_shrinking(self.store, read));
        self.changes
    }

    fn note(&self, failure: Error) -> Error {
        self.failure.get_or_init(|| failure).clone()
    }

    fn leave<T>(&self, failure: Error) -> T {
        resume_unwind(Box::new(self.note(failure)))
    }

    /// The value of `key`, if it has one.
    pub fn get(&self, key: impl AsRef<[u8]>) -> Option<&[u8]> {
        self.try_get(key).unwrap_or_else(|failure| self.leave(failure))
    }

    /// Like [`Self::get`], for a closure that must not be unwound.
    ///
    /// # Errors
    /// [`Error::Unreadable`] or [`Error::Unavailable`] if a block cannot be read. [`Error::TooLarge`] once the
    /// closure has borrowed [`MAX_BORROWED`](crate::limits::MAX_BORROWED) bytes.
    pub fn try_get(&self, key: impl AsRef<[u8]>) -> Result<Option<&[u8]>, Error> {
        let key = key.as_ref();
        match self.changes.get(key).or_else(|| self.store.peek(key)) {
            Some(value) => Ok(value),
            None => self.get_from_runs(key).map_err(|failure| self.note(failure)),
        }
    }

    fn get_from_runs(&self, key: &[u8]) -> Result<Option<&[u8]>, Error> {
        let lent = self.lent.get_or_init(Box::default);
        if let Some(value) = lent.value_of(key) {
            return Ok(Some(value));
        }
        let block = self.store.runs().find(self.reader, key)?;
        match block.as_ref().and_then(|it| it.first()).filter(|entry| entry.value.is_some()) {
            Some(entry) => Ok(lent.keep(entry.encoded())?.next().and_then(|entry| entry.value)),
            None => Ok(None),
        }
    }

    /// Shows `visit` the place of each of `keys`, once and in any order, with its value if it has one.
    ///
    /// In a large volume this is faster than a [`Self::get`] for each. Neighbours are read in one piece, and the
    /// other blocks at the same time. It borrows nothing, and adds no values to the cache.
    ///
    /// # Errors
    /// Those of [`Self::try_get`]. Some keys may have been shown by then.
    pub fn get_many(
        &self,
        keys: &[impl AsRef<[u8]>],
        mut visit: impl FnMut(usize, Option<&[u8]>),
    ) -> Result<(), Error> {
        let (mut places, mut stored) = (Vec::new(), Vec::new());
        for (at, key) in keys.iter().map(AsRef::as_ref).enumerate() {
            match self.changes.get(key) {
                Some(value) => visit(at, value),
                None => {
                    places.push(at);
                    stored.push(key);
                }
            }
        }
        let found = self.store.find_many(self.reader, &stored, &mut |at, page| {
            visit(places[at], page.as_ref().and_then(|page| page.first()?.value));
        });
        found.map_err(|failure| self.note(failure.into()))
    }

    /// The keys that start with `prefix`, with their values, in byte order.
    pub fn scan<'v, P: AsRef<[u8]> + ?Sized>(
        &'v self,
        prefix: &P,
    ) -> impl Iterator<Item = (&'v [u8], &'v [u8])> {
        self.range(KeyRange::prefix(prefix))
    }

    /// The keys in `range`, with their values, in byte order. In a large volume all that it gives stays in
    /// memory until the closure returns, so use [`Self::cursor`] if that may be much.
    pub fn range(&self, range: KeyRange) -> impl Iterator<Item = (&[u8], &[u8])> {
        let (in_memory, copied) = match self.store.runs().is_layered() {
            false => (Some(self.range_in_memory(range)), None),
            true => (None, Some(self.range_of_copies(range))),
        };
        let entries = in_memory.into_iter().flatten().chain(copied.into_iter().flatten());
        entries.filter_map(|entry| Some((entry.key, entry.value?)))
    }

    fn range_in_memory(&self, range: KeyRange) -> impl Iterator<Item = KeyChange<'_>> {
        let stored = self.store.pages_from(range.start()).flat_map(StorePage::entries);
        let changes = range.clone().select(self.changes.starting_at(range.start()));
        overlay(range.select(stored), changes)
    }

    fn range_of_copies(&self, range: KeyRange) -> impl Iterator<Item = KeyChange<'_>> {
        let (mut cursor, mut wanted) = (self.cursor(range), 1);
        let mut next_batch = move || -> Result<Option<Entries<'_>>, Error> {
            let mut batch = Wiped::default();
            while batch.len() < wanted
                && let Some(entry) = cursor.next_entry()?
            {
                entry.append_to(batch.with_room(entry.encoded_len()));
            }
            wanted = MOST_BYTES_A_BATCH.min(2 * batch.len());
            let kept = || self.lent.get_or_init(Box::default).keep(Wiped(batch.to_vec()));
            (!batch.is_empty()).then(kept).transpose()
        };
        std::iter::from_fn(move || next_batch().unwrap_or_else(|it| self.leave(it))).flatten()
    }

    /// Like [`Self::range`], but it lends each key only until the next is asked for.
    ///
    /// ```
    /// use tallyguard_sdk::{Error, KeyRange};
    ///
    /// # let volume = tallyguard_sdk::testbed::MemoryMesh::new(1).open("photos", &Default::default())?;
    /// # volume.put("photo/1", "four")?;
    /// let bytes = volume.read(|view| {
    ///     let (mut photos, mut bytes) = (view.cursor(KeyRange::prefix("photo/")), 0);
    ///     while let Some((_, photo)) = photos.next()? {
    ///         bytes += photo.len();
    ///     }
    ///     Ok::<_, Error>(bytes)
    /// })??;
    /// assert_eq!(bytes, 4);
    /// # Ok::<(), Error>(())
    /// ```
    pub fn cursor(&self, range: KeyRange) -> KeyCursor<'_> {
        KeyCursor::new((self.store, &self.changes), range, self.reader, &self.failure)
    }

    /// A copy of the first keys of `range`: at most `limit`, and about [`MAX_PAGE`](crate::limits::MAX_PAGE)
    /// bytes. It borrows nothing, so a transaction can write while it goes through them.
    ///
    /// # Errors
    /// [`Error::BadRequest`] if `limit` is 0, and those of [`Self::try_get`].
    pub fn scan_page(&self, range: KeyRange, limit: usize) -> Result<ScanPage, Error> {
        ScanPage::copy_first(self.cursor(range.clone()), range, limit)
    }
}
