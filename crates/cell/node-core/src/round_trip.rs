//! The one estimate that sets the timeouts for other members' answers. Only progress depends on it.
//!
//! Waits for a heartbeat do not use it, since heartbeats come just as often over a long link.

use std::time::Duration;
use tallyguard_protocol::planted::Bug;

/// A host can add to its links' delay, and so lengthen every timeout, but only this far.
const LONGEST: Duration = Duration::from_millis(250);

/// How long a majority takes to answer, beyond what is usual between zones. That majority leaves
/// out the leader, which so cannot buy itself time.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct RoundTrip(Duration);

impl RoundTrip {
    pub fn new(measured: Duration) -> Self {
        if Bug::TimeoutsIgnoreTheRoundTrip.is_planted() {
            return Self::default();
        }
        Self(measured.min(LONGEST))
    }
}

/// The time allowed for an exchange of messages.
#[derive(Clone, Copy)]
pub(crate) struct Timeout {
    /// What it gets between zones that are near each other.
    pub millis: u64,
    pub round_trips: u32,
}

impl Timeout {
    pub fn at(self, RoundTrip(round_trip): RoundTrip) -> Duration {
        Duration::from_millis(self.millis) + round_trip * self.round_trips
    }
}
