//! How a leader whose disk has stalled finds out that another voter's has not.
//!
//! A voter with nothing to write looks healthy on any disk. So it must sync an entry that was
//! proposed during the stall. Only progress depends on this.

use std::time::Duration;

/// A stall of every disk ends on all of them within this time.
pub(crate) const UNEVEN_END: Duration = Duration::from_millis(500);

pub(crate) struct DiskTrial {
    /// Those of the entry.
    pub term: u64,
    pub index: u64,
    /// Since when a healthy voter has had it.
    passed_since: Option<Duration>,
}

impl DiskTrial {
    pub fn new(term: u64, index: u64) -> Self {
        Self { term, index, passed_since: None }
    }

    /// Call once a tick, with whether a healthy voter has the entry.
    pub fn blames_our_disk(&mut self, is_passed: bool, now: Duration) -> bool {
        self.passed_since = is_passed.then(|| self.passed_since.unwrap_or(now));
        self.passed_since.is_some_and(|since| now - since >= UNEVEN_END)
    }
}
