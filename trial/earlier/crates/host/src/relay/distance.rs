//! How far away a node or gateway is, by the round trips of probes.
//!
//! Probes do not wait for the mesh, and the shortest of several leaves out most queueing too.

use std::time::{Duration, Instant};

/// Round trips that differ by less than this, and a quarter of the shorter, count as the same.
/// Zones of one region can be as little as half a millisecond apart.
const TOLERANCE: Duration = Duration::from_micros(200);
const SAMPLES: usize = 8;
/// A new link is probed often, so that one slow probe does not misplace it for long.
const FIRST_GAP: Duration = Duration::from_millis(10);
/// These probes also show whether the far end of an idle link has lost power.
const LONGEST_GAP: Duration = Duration::from_secs(2);

/// Whether `distance` is about as short as `nearest`.
pub(super) fn is_near(distance: Duration, nearest: Duration) -> bool {
    distance.saturating_sub(nearest) <= nearest / 4 + TOLERANCE
}

#[derive(Debug, Default)]
pub(super) struct Distance {
    samples: [Option<Duration>; SAMPLES],
    shortest: Option<Duration>,
    last_tag: u64,
    /// The probe that is being timed.
    timed: Option<(u64, Instant)>,
    gap: Duration,
    next_probe: Option<Instant>,
}

impl Distance {
    /// None until a probe has come back with its tag.
    pub fn get(&self) -> Option<Duration> {
        self.shortest
    }

    pub fn next_probe(&self) -> Option<Instant> {
        self.next_probe
    }

    /// Returns the tag for a probe that leaves now.
    pub fn probe(&mut self, now: Instant) -> u64 {
        self.last_tag += 1;
        // A probe out of turn is sent because the link is late, so it would make the link seem far.
        if self.next_probe.is_some_and(|due| now < due) {
            return self.last_tag;
        }
        if self.timed.is_none_or(|(_, sent)| sent + LONGEST_GAP <= now) {
            self.timed = Some((self.last_tag, now));
        }
        self.gap = (2 * self.gap).clamp(FIRST_GAP, LONGEST_GAP);
        self.next_probe = Some(now + self.gap);
        self.last_tag
    }

    /// Takes the tag of a hint. Returns whether the distance changed.
    pub fn echoed(&mut self, tag: u64, now: Instant) -> bool {
        let Some((_, sent)) = self.timed.take_if(|timed| timed.0 == tag) else { return false };
        self.samples.rotate_right(1);
        self.samples[0] = Some(now - sent);
        let shortest = self.samples.iter().flatten().min().copied();
        std::mem::replace(&mut self.shortest, shortest) != shortest
    }

    /// The link has closed. Its far end has not moved, so the samples stay.
    pub fn reset_probes(&mut self) {
        self.timed = None;
        (self.gap, self.next_probe) = (Duration::ZERO, None);
    }
}
