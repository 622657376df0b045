//! Tells connections apart. An address would not do, since a later connection may get the same.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

thread_local! {
    static LAST_OPENED: Cell<SqlConnectionId> = const { Cell::new(SqlConnectionId::NOBODY) };
}

/// One connection to a sealed database.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SqlConnectionId(u64);

impl SqlConnectionId {
    pub(crate) const NOBODY: Self = Self(0);

    pub(crate) fn new() -> Self {
        static NEXT: AtomicU64 = AtomicU64::new(1);
        LAST_OPENED.set(Self(NEXT.fetch_add(1, Relaxed)));
        Self::last_opened()
    }

    /// That of the connection which this thread has opened last. Before the first, it is nobody's.
    pub fn last_opened() -> Self {
        LAST_OPENED.get()
    }
}
