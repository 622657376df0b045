//! Keeps SQLite's page cache empty while a write would need no new lock.
//!
//! A write to cached pages then calls none of the file's methods, and only those would notice that
//! the program has replaced both callbacks. An open query would hold its pages in the cache, so
//! it is lent copies, which SQLite takes for a mapped file's.

use super::{Guard, Level};
use crate::api::{Connection, SqlStatement};
use crate::failure::keeping_cause;
use crate::withheld;

/// What the cache may hold, beside each database's first page.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum CacheUse {
    Empty,
    Filled,
    /// An unfinished statement or a blob may be holding pages there.
    Pinned,
}

impl Guard {
    /// Whether SQLite is to get a copy of the page that it is about to read.
    pub fn lends_page(&self) -> bool {
        let may_write_next = !self.connection().is_autocommit() || self.has_side_files.get();
        let lends = may_write_next && !self.is_in_write() && !self.stays_withheld();
        // A writer prefers its cached page to a copy.
        if !lends || self.cache.get() > CacheUse::Empty && self.needs_no_lock() {
            self.note_cached_page();
        }
        lends
    }

    pub fn note_cached_page(&self) {
        self.note_cache(if self.is_in_write() { CacheUse::Filled } else { CacheUse::Pinned });
    }

    pub(super) fn note_cache(&self, usage: CacheUse) {
        self.cache.update(|former| former.max(usage));
    }

    pub(super) fn is_in_write(&self) -> bool {
        self.running.get().is_some_and(|running| running.writes)
    }

    /// `starting` has no page yet.
    pub(super) fn empty_cache(&self, starting: Option<SqlStatement>) {
        let is_unfinished = |it: SqlStatement| Some(it) != starting && it.is_busy();
        if self.cache.get() == CacheUse::Pinned
            && !self.connection().statements().any(is_unfinished)
        {
            self.cache.set(CacheUse::Filled);
        }
        if self.may_write_unseen() && (starting.is_none() || self.cache.get() == CacheUse::Filled) {
            keeping_cause(|| self.run_own(Connection::empty_cache).0);
            if self.cache.get() == CacheUse::Filled {
                self.cache.set(CacheUse::Empty);
            }
        }
    }

    /// If pages stay in the cache all the same, the next write is prepared again, and the authorizer
    /// looks at the callbacks, unless it is the program's. One made by `sqlite3_prepare` fails instead.
    pub(super) fn expire_statements(&self) {
        if self.cache.get() > CacheUse::Empty
            && self.may_write_unseen()
            && self.probe().is_some_and(|seen| seen.authorizer)
        {
            (self.ffi_calls.renew_authorizer)(self.connection(), self);
        }
    }

    fn needs_no_lock(&self) -> bool {
        self.level.get() == Level::Writing || self.has_side_files.get()
    }

    fn may_write_unseen(&self) -> bool {
        self.needs_no_lock() && !self.stays_withheld()
    }

    /// Whether the next statement is withheld too, and so is confirmed whatever its callbacks are.
    fn stays_withheld(&self) -> bool {
        withheld::is_active() && (self.is_in_closure() || withheld::is_pipelined())
    }
}
