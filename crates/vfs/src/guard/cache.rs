//! Keeps SQLite's page cache empty while a write would need no new lock.
//!
//! A write to cached pages then calls none of the file's methods, and only those would notice that
//! the program has replaced both callbacks. An open query or a virtual table's blob would hold its
//! pages in the cache, so it is lent copies, which SQLite takes for a mapped file's.

use super::{Guard, Level};
use crate::api::{Connection, SqlStatement};
use crate::failure::keeping_cause;
use crate::withheld;
use std::ffi::c_int;
use tallyguard_sdk::Error;

/// What the cache may hold, beside each database's first page.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum CacheUse {
    Empty,
    Filled,
    /// An unfinished statement or a blob may be holding pages there.
    Pinned,
}

/// The size of the cache with only the first pages, by which the running statement's end can tell
/// that nothing holds another.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum EmptySize {
    Unknown,
    /// The cache is still empty, and the statement has yet to take its locks and their first pages.
    Due,
    Measured(c_int),
}

impl Guard {
    /// Whether SQLite is to get a copy of the page that it is about to read.
    pub fn lends_page(&self) -> bool {
        let lends = !self.stays_withheld();
        // A writer prefers its cached page to a copy.
        if !lends || self.cache.get() > CacheUse::Empty && self.needs_no_lock() {
            self.note_held_page();
        }
        lends
    }

    pub fn note_cached_page(&self) {
        self.empty_size
            .update(|size| if size == EmptySize::Due { EmptySize::Unknown } else { size });
        self.note_held_page();
    }

    fn note_held_page(&self) {
        let is_freed_with_write = self.is_in_write() && !self.may_have_blobs.get();
        self.note_cache(if is_freed_with_write { CacheUse::Filled } else { CacheUse::Pinned });
    }

    pub(super) fn note_cache(&self, usage: CacheUse) {
        self.cache.update(|former| former.max(usage));
    }

    pub(super) fn is_in_write(&self) -> bool {
        self.running().is_some_and(|running| running.writes)
    }

    /// `starting` has no page yet.
    pub(super) fn empty_cache_before(&self, starting: SqlStatement) {
        self.forget_pins(Some(starting));
        let is_kept_empty = self.may_write_unseen() || starting.writes() && self.may_write_next();
        if is_kept_empty && self.cache.get() == CacheUse::Filled {
            self.drop_pages();
            self.cache.set(CacheUse::Empty);
        }
        let is_empty = self.cache.get() == CacheUse::Empty && self.may_write_next();
        self.empty_size.set(if is_empty { EmptySize::Due } else { EmptySize::Unknown });
    }

    /// The running statement has taken its locks, or has started one inside itself.
    pub(super) fn measure_empty_cache(&self) {
        if self.empty_size.get() == EmptySize::Due {
            // An idle database's first page would be gone at the end, and hide another page.
            self.drop_pages();
            let bytes = self.connection().cache_bytes();
            self.empty_size.set(bytes.map_or(EmptySize::Unknown, EmptySize::Measured));
        }
    }

    /// A virtual table writes to tables of its own, and its blob must not find them in the cache.
    pub(super) fn empty_cache_after_nested(&self, ended: SqlStatement) {
        if ended.writes() && self.may_write_next() && self.transaction.borrow().failure().is_none()
        {
            // If this fails, so does the outer statement, which needs the cause.
            self.run_own(Connection::empty_cache);
        }
    }

    /// A query of a virtual table may have written before its first row.
    pub(super) fn empty_cache_at_row(&self) -> Result<(), Error> {
        let was_spoilt = self.is_cache_spoilt.get();
        if self.cache.get() > CacheUse::Empty && self.may_write_unseen() {
            // The query may hold any of those pages.
            self.note_cache(CacheUse::Pinned);
            self.empty_cache();
        }
        self.empty_size.set(EmptySize::Unknown);
        // If the volume has refused the changed pages, a later step would fail with no cause.
        let is_refused = self.is_cache_spoilt.get() && !was_spoilt;
        self.transaction.borrow().failure().filter(|_| is_refused).cloned().map_or(Ok(()), Err)
    }

    pub(super) fn empty_cache(&self) {
        let empty_size = self.empty_size.replace(EmptySize::Unknown);
        self.forget_pins(None);
        if !self.may_write_unseen() {
            return;
        }
        self.drop_pages();
        // A blob that is open for writing would bring its pages back with no statement.
        let holds_nothing = || {
            self.connection().cache_bytes().map(EmptySize::Measured) == Some(empty_size)
                && self.unfinished_writes().next().is_none()
        };
        if self.cache.get() < CacheUse::Pinned || holds_nothing() {
            self.cache.set(CacheUse::Empty);
        }
    }

    fn forget_pins(&self, starting: Option<SqlStatement>) {
        let is_unfinished = |it: SqlStatement| Some(it) != starting && it.is_busy();
        if self.cache.get() == CacheUse::Pinned
            && !self.connection().statements().any(is_unfinished)
        {
            self.cache.set(CacheUse::Filled);
        }
    }

    fn drop_pages(&self) {
        keeping_cause(|| self.run_own(Connection::empty_cache).0);
    }

    /// If pages stay in the cache all the same, the next write is prepared again, and the authorizer
    /// looks at the callbacks, unless it is the program's. One made by `sqlite3_prepare` fails instead.
    pub(super) fn expire_statements(&self) {
        if self.cache.get() > CacheUse::Empty
            && self.may_write_unseen()
            && self.run_own(Connection::ask_authorizer).1.authorizer
        {
            (self.ffi_calls.renew_authorizer)(self.connection(), self);
        }
    }

    fn needs_no_lock(&self) -> bool {
        self.level.get() == Level::Writing || self.has_side_files.get()
    }

    fn may_write_next(&self) -> bool {
        (!self.connection().is_autocommit() || self.has_side_files.get()) && !self.stays_withheld()
    }

    fn may_write_unseen(&self) -> bool {
        self.needs_no_lock() && !self.stays_withheld()
    }

    /// Whether the next statement is withheld too, and so is confirmed whatever its callbacks are.
    fn stays_withheld(&self) -> bool {
        self.database.borrow().is_withheld() && (self.is_in_closure() || withheld::is_pipelined())
    }
}
