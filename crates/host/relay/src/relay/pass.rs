//! Lets one request of each program go past a full [window](super::window).
//!
//! Programs whose requests are ignored or refused could keep a window full against the others, or
//! use up what may be sent in vain. Each answer earns its program one pass. That adds at most one
//! request for each program to a real queue, and none that its caller does not wait for.

use std::time::{Duration, Instant};

/// The request may have been lost, so the pass comes back: after this long, and then ever more seldom.
const FIRST_RENEWAL: Duration = Duration::from_secs(2);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum PassKind {
    First,
    Renewed,
}

#[derive(Debug, Default)]
pub(super) struct WindowPass {
    /// When it was first and last used since the program's last answer.
    used: Option<(Instant, Instant)>,
}

impl WindowPass {
    pub fn due(&self, now: Instant) -> Option<PassKind> {
        let Some((first, last)) = self.used else { return Some(PassKind::First) };
        (last + FIRST_RENEWAL.max(last - first) <= now).then_some(PassKind::Renewed)
    }

    pub fn spend(&mut self, now: Instant) {
        self.used = Some((self.used.map_or(now, |(first, _)| first), now));
    }
}
