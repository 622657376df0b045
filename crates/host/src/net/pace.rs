//! When a busy link sends what it has gathered.
//!
//! A leader runs out of packets long before it runs out of requests, and a gateway that keeps up
//! would send it one for every two or three. So a link spreads what it has in flight over a few
//! packets. They grow as the leader slows down, which relieves it, however many gateways there are.

use std::time::{Duration, Instant};

/// A link that owes fewer answers never waits.
const BUSY: u32 = 16;
/// So a parcel waits for at most about this fraction of a round trip.
const PACKETS_IN_FLIGHT: u32 = 5;
/// Also the least gap between packets to a leader that has fallen behind.
const LONGEST_WAIT: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Pace {
    gathered: u32,
    held_until: Option<Instant>,
}

impl Pace {
    pub fn gather(&mut self) {
        self.gathered += 1;
    }

    /// Whether to send now. `owed` counts the link's unanswered parcels, the gathered ones too.
    pub fn release(&mut self, owed: u32, now: Instant) -> bool {
        let go = owed < BUSY
            || self.gathered >= owed / PACKETS_IN_FLIGHT
            || now >= *self.held_until.get_or_insert(now + LONGEST_WAIT);
        if go {
            *self = Self::default();
        }
        go
    }

    pub fn held_until(&self) -> Option<Instant> {
        self.held_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many packets carry 10,000 parcels, if `owed` are unanswered throughout.
    fn packets(owed: u32) -> usize {
        let (mut pace, now) = (Pace::default(), Instant::now());
        let sends = |_: &u32| {
            pace.gather();
            pace.release(owed, now)
        };
        (0..10_000).filter(sends).count()
    }

    #[test]
    fn packets_grow_with_the_backlog_and_a_quiet_link_never_waits() {
        assert_eq!([1, 15, 100, 1000].map(packets), [10_000, 10_000, 500, 50]);
    }

    #[test]
    fn a_lone_parcel_behind_a_stalled_leader_still_leaves() {
        let (mut pace, now) = (Pace::default(), Instant::now());
        pace.gather();
        assert!(!pace.release(1000, now) && !pace.release(1000, now + LONGEST_WAIT / 2));
        assert!(pace.release(1000, pace.held_until().unwrap()));
        assert_eq!(pace.held_until(), None);
    }
}
