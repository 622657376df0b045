//! When a busy link sends what it has gathered: a leader runs out of packets before requests.

use std::time::{Duration, Instant};

/// A link that owes fewer answers never waits.
const BUSY: u32 = 16;
const GAP: Duration = Duration::from_micros(500);

#[derive(Default)]
pub(super) struct Pace {
    next: Option<Instant>,
    gathered: bool,
}

impl Pace {
    pub fn gather(&mut self) {
        self.gathered = true;
    }

    /// Whether to send now. `owed` counts the link's unanswered parcels.
    pub fn release(&mut self, owed: u32, now: Instant) -> bool {
        let go = owed < BUSY || self.held_until().is_none_or(|next| now >= next);
        if go {
            *self = Self { next: Some(now + GAP), gathered: false };
        }
        go
    }

    pub fn held_until(&self) -> Option<Instant> {
        self.next.filter(|_| self.gathered)
    }
}
