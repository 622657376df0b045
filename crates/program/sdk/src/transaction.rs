//! What the closure of a transaction works on.

use crate::changes::Changes;
use crate::segment::SegmentReader;
use crate::store::Store;
use crate::{Error, View};
use std::ops::Deref;
use std::panic::{AssertUnwindSafe, catch_unwind};

/// Reads and writes that take effect together or not at all. It sees its own writes.
pub struct Transaction<'a>(View<'a>);

/// What a transaction returned, and the counter of the state that it left.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Committed<T> {
    /// What the closure returned.
    pub value: T,
    /// The transaction's own, if it wrote anything.
    pub counter: u64,
}

impl<'a> Transaction<'a> {
    /// Gives what `body` returns, and its writes, unless one of its reads failed.
    pub(crate) fn run<T, E: From<Error>>(
        store: &'a Store,
        reader: SegmentReader<'a>,
        body: impl FnOnce(&mut Transaction<'_>) -> Result<T, E>,
    ) -> Result<(T, Changes), E> {
        let mut transaction = Self(View::new(store, reader));
        let ended = catch_unwind(AssertUnwindSafe(|| body(&mut transaction)));
        Ok((transaction.0.outcome(ended)??, transaction.0.into_changes()))
    }

    /// Sets `key` to `value`.
    ///
    /// # Errors
    /// [`Error::TooLarge`] if either is over its [limit](crate::limits).
    pub fn put(&mut self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Result<(), Error> {
        self.set(key.as_ref(), Some(value.as_ref()))
    }

    /// For the mount, which deletes by writes that may keep their values' lengths.
    #[doc(hidden)]
    pub fn mark_as_deletion(&mut self) {
        self.0.changes.erases = true;
    }

    /// Deleting an absent key is a write all the same.
    ///
    /// # Errors
    /// [`Error::TooLarge`] if the key is over its [limit](crate::limits).
    pub fn delete(&mut self, key: impl AsRef<[u8]>) -> Result<(), Error> {
        self.set(key.as_ref(), None)
    }

    pub(crate) fn set(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), Error> {
        self.0.changes.set(key, value)
    }

    pub(crate) fn has_refusal(&self) -> bool {
        self.0.changes.has_refusal
    }
}

impl<'a> Deref for Transaction<'a> {
    type Target = View<'a>;

    fn deref(&self) -> &View<'a> {
        &self.0
    }
}
