//! A walk through a range of keys that holds only its place.

use crate::changes::{Changes, ChangesFrom};
use crate::format::entry::KeyChange;
use crate::segment::{MergedCursor, SegmentReader};
use crate::store::Store;
use crate::{Error, KeyRange};
use std::cmp::Ordering;
use std::iter::Peekable;
use std::sync::OnceLock;

type LentPair<'a> = (&'a [u8], &'a [u8]);

/// Goes through some keys in byte order, in little memory however many they are. See [`View::cursor`](crate::View::cursor).
pub struct KeyCursor<'a> {
    stored: MergedCursor,
    /// The entry that `stored` is at has been given or hidden.
    must_advance: bool,
    changes: Peekable<ChangesFrom<'a>>,
    range: KeyRange,
    reader: SegmentReader<'a>,
    /// The first failure of the closure that it belongs to.
    failure: &'a OnceLock<Error>,
}

impl<'a> KeyCursor<'a> {
    pub(crate) fn new(
        (store, changes): (&Store, &'a Changes),
        range: KeyRange,
        reader: SegmentReader<'a>,
        failure: &'a OnceLock<Error>,
    ) -> Self {
        let (stored, changes) = (store.cursor(range.bounds()), changes.starting_at(range.start()));
        Self { stored, must_advance: true, changes: changes.peekable(), range, reader, failure }
    }

    /// The next key with its value, or None after the last.
    ///
    /// # Errors
    /// Those of [`View::try_get`](crate::View::try_get).
    #[allow(clippy::should_implement_trait, reason = "an iterator cannot lend")]
    pub fn next(&mut self) -> Result<Option<LentPair<'_>>, Error> {
        Ok(self.next_entry()?.and_then(|entry| Some((entry.key, entry.value?))))
    }

    /// It is never a deletion.
    pub(crate) fn next_entry(&mut self) -> Result<Option<KeyChange<'_>>, Error> {
        self.failure.get().cloned().map_or(Ok(()), Err)?;
        loop {
            if self.must_advance {
                let noted = |why| self.failure.get_or_init(|| Error::from(why)).clone();
                self.stored.advance_to_live(self.reader).map_err(noted)?;
            }
            let change = self.changes.peek().filter(|it| self.range.contains(it.key));
            let order = match (self.stored.entry(), change) {
                (Some(stored), Some(change)) => stored.key.cmp(change.key),
                (None, Some(_)) => Ordering::Greater,
                (_, None) => Ordering::Less,
            };
            self.must_advance = order.is_le();
            if order.is_lt() {
                return Ok(self.stored.entry());
            }
            if let Some(change) = self.changes.next().filter(|it| it.value.is_some()) {
                return Ok(Some(change));
            }
        }
    }
}
