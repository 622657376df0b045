//! How long one cell's answers take, not counting the way there and back.
//!
//! A link that grows slow by degrees is never late. So while one is much slower than the cell has
//! been, a new request is now and then raced on another link. If that is no quicker, the whole cell
//! has slowed, and races soon grow rare.

use super::latency::{Latency, margin};
use super::path::is_much_slower;
use std::time::{Duration, Instant};

/// The gap between races doubles, and starts again once none has been needed for the longest.
const FIRST_GAP: Duration = Duration::from_millis(20);
const LONGEST_GAP: Duration = Duration::from_secs(1);
/// Each race gives up this fraction of the hope that the cell is as quick as it was.
const RESIGNATION: u32 = 32;

#[derive(Debug)]
pub(super) struct CellSpeed {
    usual: Latency,
    hoped_for: Duration,
    race_at: Instant,
    gap: Duration,
}

impl CellSpeed {
    pub fn new(took: Duration, now: Instant) -> Self {
        Self { usual: Latency::new(took, now), hoped_for: took, race_at: now, gap: FIRST_GAP }
    }

    pub fn usual(&self) -> Duration {
        self.usual.mean
    }

    /// A stall must not soon seem usual, or small differences of delay would seem decisive.
    pub fn add(&mut self, took: Duration, now: Instant) {
        self.usual.add(took.min(self.usual() + margin(self.usual()) / 4), now);
        self.hoped_for = self.hoped_for.min(self.usual());
    }

    pub fn is_slow(&self, takes: Duration) -> bool {
        is_much_slower(takes, self.hoped_for)
    }

    /// A race has been won, so it was not the whole cell that had slowed.
    pub fn race_again_soon(&mut self, now: Instant) {
        (self.race_at, self.gap) = (self.race_at.min(now + FIRST_GAP), FIRST_GAP);
    }

    pub fn starts_a_race(&mut self, link_takes: Duration, now: Instant) -> bool {
        let starts = self.race_at <= now && self.is_slow(link_takes);
        if starts {
            let gap = if now < self.race_at + LONGEST_GAP { self.gap } else { FIRST_GAP };
            (self.race_at, self.gap) = (now + gap, LONGEST_GAP.min(2 * gap));
            self.hoped_for += (link_takes - self.hoped_for) / RESIGNATION;
        }
        starts
    }
}
