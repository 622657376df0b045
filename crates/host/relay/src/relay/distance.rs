//! How far away a node or gateway is, by the round trips of probes.
//!
//! Probes do not wait for the mesh, and the shortest of several leaves out most queueing too.

use std::time::{Duration, Instant};

/// Round trips that differ by less than this, and a quarter of the shorter, count as the same.
/// Zones of one region can be as little as half a millisecond apart.
const TOLERANCE: Duration = Duration::from_micros(200);
/// Under load most probes queue for longer than that, so the distance is the shortest of about a
/// minute's. It is kept as the shortest of each of these groups.
const GROUPS: usize = 8;
const SAMPLES_OF_A_GROUP: u8 = 4;
/// A new link is probed often, so that one slow probe does not misplace it for long.
const FIRST_GAP: Duration = Duration::from_millis(10);
/// These probes also show whether the far end of an idle link has lost power.
const LONGEST_GAP: Duration = Duration::from_secs(2);
/// Each relay's is shorter by up to this. Otherwise agents that have dialled together, as after a
/// gateway's restart, would probe together for ever.
const SCATTER: Duration = Duration::from_millis(400);

/// Whether `distance` is about as short as `nearest`.
pub(super) fn is_near(distance: Duration, nearest: Duration) -> bool {
    distance.saturating_sub(nearest) <= nearest / 4 + TOLERANCE
}

#[derive(Debug, Default)]
pub(super) struct Distance {
    groups: [Option<Duration>; GROUPS],
    in_newest_group: u8,
    shortest: Option<Duration>,
    last_tag: u64,
    /// The probe that is being timed.
    timed: Option<(u64, Instant)>,
    gap: Duration,
    scatter: Duration,
    next_probe: Option<Instant>,
}

impl Distance {
    pub fn new(seed: u64) -> Self {
        Self {
            scatter: SCATTER * (seed.wrapping_mul(0x9e37_79b9) % 1000) as u32 / 1000,
            ..Self::default()
        }
    }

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
        if self.timed.is_none_or(|(_, sent)| sent + LONGEST_GAP <= now + self.scatter) {
            self.timed = Some((self.last_tag, now));
        }
        self.gap = (2 * self.gap).clamp(FIRST_GAP, LONGEST_GAP - self.scatter);
        self.next_probe = Some(now + self.gap);
        self.last_tag
    }

    /// Takes the tag of a hint. Returns whether the distance changed.
    pub fn echoed(&mut self, tag: u64, now: Instant) -> bool {
        let Some((_, sent)) = self.timed.take_if(|timed| timed.0 == tag) else { return false };
        if self.in_newest_group == 0 {
            self.groups.rotate_right(1);
            self.groups[0] = None;
        }
        self.in_newest_group = (self.in_newest_group + 1) % SAMPLES_OF_A_GROUP;
        self.groups[0] = self.groups[0].into_iter().chain([now - sent]).min();
        let shortest = self.groups.iter().flatten().min().copied();
        std::mem::replace(&mut self.shortest, shortest) != shortest
    }

    /// The link has closed. Its far end has not moved, so the samples stay.
    pub fn reset_probes(&mut self) {
        self.timed = None;
        (self.gap, self.next_probe) = (Duration::ZERO, None);
    }
}
