//! Keeps a boot storm waiting on the hosts, where it costs the mesh nothing.
//!
//! Only an agent knows which launches still wait. So it holds their hellos in order, and has only a
//! few with the cell at a time: more while welcomes come promptly, and fewer once they do not.

use super::table::PendingRequest;
use super::{Relay, RelayKind, RelayLinks};
use std::time::{Duration, Instant};
use tallyguard_protocol::ids::Route;

const FIRST_WINDOW: usize = 2;
const WIDEST_WINDOW: usize = 16;
/// A welcome that takes longer has waited in a queue.
const PROMPT: Duration = Duration::from_millis(100);
const PAUSE_AFTER_BUSY: Duration = Duration::from_millis(50);
/// A program that leaves sooner has not run out of time.
const SHORTEST_TIMEOUT: Duration = Duration::from_millis(500);
/// How long what was learned in one storm is kept.
const REMEMBERED_FOR: Duration = Duration::from_secs(5);

/// How one cell's handshakes have been going.
#[derive(Debug)]
pub(super) struct HelloWindow {
    size: usize,
    paused_until: Instant,
    /// How long the last welcome took.
    took: Duration,
    /// How long the last program that gave up had waited.
    timeout: Duration,
    updated: Instant,
}

impl HelloWindow {
    pub fn new(now: Instant) -> Self {
        let (took, timeout) = (Duration::ZERO, Duration::MAX);
        Self { size: FIRST_WINDOW, paused_until: now, took, timeout, updated: now }
    }

    pub fn took(&self) -> Duration {
        self.took
    }

    pub fn welcomed(&mut self, took: Duration, now: Instant) {
        self.size =
            if took < PROMPT { self.size + 1 } else { self.size / 2 }.clamp(1, WIDEST_WINDOW);
        (self.took, self.updated) = (took, now);
    }

    /// Returns when to try again.
    pub fn refused(&mut self, now: Instant) -> Instant {
        self.size = self.size.div_ceil(2);
        (self.paused_until, self.updated) = (now + PAUSE_AFTER_BUSY, now);
        self.paused_until
    }

    pub fn abandoned(&mut self, waited: Duration, now: Instant) {
        if waited >= SHORTEST_TIMEOUT {
            (self.timeout, self.updated) = (waited, now);
        }
    }

    fn size(&mut self, now: Instant) -> usize {
        if self.updated + REMEMBERED_FOR <= now {
            *self = Self::new(now);
        }
        if now < self.paused_until { 0 } else { self.size }
    }

    /// Whether a launch that has waited this long would give up before it had booted.
    fn is_too_late(&self, waited: Duration) -> bool {
        waited + 2 * self.took > self.timeout - self.timeout / 8
    }
}

impl Relay {
    /// Whether the envelope is sent only when the window has room.
    pub(super) fn is_paced(&self, entry: &PendingRequest) -> bool {
        self.kind == RelayKind::Agent && entry.is_handshake() && self.routes.knows(entry.route)
    }

    /// Fills the window, oldest first. If launches are running out of time, the oldest would all do
    /// so just after their handshakes. So those go last, and of them the youngest first.
    pub(super) fn release_hellos(&mut self, route: Route, now: Instant, out: &mut impl RelayLinks) {
        let mut hellos = self.table.select(|entry| entry.route == route && self.is_paced(entry));
        let Some(cell) = self.routes.cell_mut(route) else { return };
        let (table, window) = (&self.table, &mut cell.hellos);
        // One that is overdue may be damaged, and would then hold its place for seconds.
        let sent = hellos.extract_if(.., |&mut slot| table.get(slot).latest.is_some());
        let sent = sent.filter(|&slot| table.get(slot).timeouts == 0).count();
        let room = window.size(now).saturating_sub(sent);
        let too_late =
            hellos.partition_point(|&slot| window.is_too_late(now - table.get(slot).arrived));
        hellos[..too_late].reverse();
        hellos.rotate_left(too_late);
        hellos.into_iter().take(room).for_each(|slot| _ = self.dispatch(slot, &[], now, out));
    }
}
