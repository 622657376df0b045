//! When a busy link sends what it has gathered.
//!
//! A node runs out of packets long before it runs out of requests, and a gateway that keeps up
//! would send it one for every two or three. So a relay spreads what it has in flight over a few
//! packets. They grow as the far end slows down, which relieves it, however many relays there are.

use std::time::{Duration, Instant};

/// With fewer answers owed, nothing waits.
const BUSY: u32 = 16;
/// So an envelope waits for at most about this fraction of a round trip.
const PACKETS_IN_FLIGHT: u32 = 4;
/// The longest wait while the far end keeps up. Mere distance is no reason for fuller packets.
const USUAL_WAIT: Duration = Duration::from_micros(800);
/// Also the least gap between packets to a far end that has fallen behind.
const LONGEST_WAIT: Duration = Duration::from_millis(10);

/// How busy a link and those that share its load are.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Load {
    /// Their unanswered envelopes, the gathered ones too.
    pub owed: u32,
    /// How much longer answers take than they did at best.
    pub queueing: Duration,
}

#[derive(Debug, Default)]
pub(super) struct PacketPacer {
    gathered: u32,
    urgent: bool,
    held_until: Option<Instant>,
}

impl PacketPacer {
    pub fn gather(&mut self) {
        self.gathered += 1;
    }

    /// The next packet must not wait, since it holds a probe or a hedge.
    pub fn hurry(&mut self) {
        self.urgent = true;
    }

    /// Whether to send now.
    pub fn release(&mut self, load: Load, now: Instant) -> bool {
        let wait = || (load.queueing / PACKETS_IN_FLIGHT).clamp(USUAL_WAIT, LONGEST_WAIT);
        let go = self.urgent
            || load.owed < BUSY
            || self.gathered >= load.owed / PACKETS_IN_FLIGHT
            || now >= *self.held_until.get_or_insert_with(|| now + wait());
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

    /// How many packets carry 10,000 envelopes, if `owed` are unanswered throughout.
    fn packets(owed: u32) -> usize {
        let (mut pace, now) = (PacketPacer::default(), Instant::now());
        let sends = |_: &u32| {
            pace.gather();
            pace.release(Load { owed, ..Load::default() }, now)
        };
        (0..10_000).filter(sends).count()
    }

    #[test]
    fn packets_grow_with_the_backlog_and_a_quiet_link_never_waits() {
        assert_eq!([1, 15, 100, 1000].map(packets), [10_000, 10_000, 400, 40]);
    }

    #[test]
    fn a_lone_envelope_behind_a_backlog_still_leaves() {
        for (queueing, wait) in [(Duration::ZERO, USUAL_WAIT), (Duration::MAX, LONGEST_WAIT)] {
            let (mut pace, now, load) =
                (PacketPacer::default(), Instant::now(), Load { owed: 1000, queueing });
            pace.gather();
            assert!(!pace.release(load, now) && !pace.release(load, now + wait / 2));
            assert_eq!(pace.held_until(), Some(now + wait));
            assert!(pace.release(load, now + wait));
            assert_eq!(pace.held_until(), None);
        }
    }
}
